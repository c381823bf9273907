package main

import (
	"context"
	"encoding/json"
	"net/http"
	"reflect"
	"strings"

	"reader/oapi"
	"reader/openapi"
)

func decode(text json.RawMessage, as reflect.Type) reflect.Value {
	value := reflect.New(as)
	check(json.Unmarshal(text, value.Interface()))
	return value.Elem()
}

// Both generators' methods begin with a context and the parameters of the path.
func leadingArguments(ctx context.Context, method reflect.Value, c call) []reflect.Value {
	arguments := []reflect.Value{reflect.ValueOf(ctx)}
	for _, argument := range c.Arguments {
		if argument.In == "path" {
			arguments = append(arguments, decode(argument.Value, method.Type().In(len(arguments))))
		}
	}
	return arguments
}

func openapiGenerator(c call) any {
	configuration := openapi.NewConfiguration()
	configuration.Servers = openapi.ServerConfigurations{{URL: c.URL}}
	ctx := context.WithValue(context.Background(), openapi.ContextAccessToken, c.Key)
	method := reflect.ValueOf(openapi.NewAPIClient(configuration).DefaultAPI).MethodByName(c.Operation)
	builder := method.Call(leadingArguments(ctx, method, c))[0]
	for _, argument := range c.Arguments {
		if argument.In != "path" && string(argument.Value) != "null" {
			set := builder.MethodByName(argument.Identifier)
			builder = set.Call([]reflect.Value{decode(argument.Value, set.Type().In(0))})[0]
		}
	}
	results := builder.MethodByName("Execute").Call(nil)
	if results[2].IsNil() {
		return results[0].Interface()
	}
	if failure, ok := results[2].Interface().(*openapi.GenericOpenAPIError); ok && failure.Model() != nil {
		return failure.Model()
	}
	panic(results[2].Interface())
}

func oapiCodegen(c call) any {
	authorize := oapi.WithRequestEditorFn(func(_ context.Context, request *http.Request) error {
		request.Header.Set("Authorization", "Bearer "+c.Key)
		return nil
	})
	method := reflect.ValueOf(must(oapi.NewClientWithResponses(c.URL, authorize))).MethodByName(c.Operation + "WithResponse")
	arguments := leadingArguments(context.Background(), method, c)
	if len(arguments) < method.Type().NumIn()-1 {
		query := map[string]json.RawMessage{}
		var input any = query
		for _, argument := range c.Arguments {
			query[argument.Name] = argument.Value
			if argument.In == "body" {
				input = argument.Value
			}
		}
		arguments = append(arguments, decode(must(json.Marshal(input)), method.Type().In(len(arguments))))
	}
	results := method.Call(arguments)
	if !results[1].IsNil() {
		panic(results[1].Interface())
	}
	response := results[0].Elem()
	for _, field := range reflect.VisibleFields(response.Type()) {
		if value := response.FieldByIndex(field.Index); strings.Contains(field.Name, "JSON") && !value.IsNil() {
			return value.Interface()
		}
	}
	return string(response.FieldByName("Body").Bytes())
}

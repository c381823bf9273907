// Makes the calls of test_http.py or test_grpc.py with the generated client that its first argument names.
package main

import (
	"encoding/json"
	"os"
)

type call struct {
	URL, Key, Service, Operation, Request string
	Response                              *string
	Arguments                             []struct {
		Name, Identifier, In string
		Value                json.RawMessage
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func main() {
	answer := map[string]func(call) any{"openapi-generator": openapiGenerator, "oapi-codegen": oapiCodegen, "protoc": protoc}[os.Args[1]]
	for calls := json.NewDecoder(os.Stdin); calls.More(); {
		var next call
		check(calls.Decode(&next))
		check(json.NewEncoder(os.Stdout).Encode(answer(next)))
	}
}

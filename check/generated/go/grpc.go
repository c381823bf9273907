package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "reader/kestrel/v1"
)

func parse(text string, as protoreflect.MessageDescriptor) proto.Message {
	message := must(protoregistry.GlobalTypes.FindMessageByName(as.FullName())).New().Interface()
	check(proto.Unmarshal(must(hex.DecodeString(text)), message))
	return message
}

func protoc(c call) any {
	service := pb.File_kestrel_v1_ledger_proto.Services().ByName(protoreflect.Name(c.Service))
	method := service.Methods().ByName(protoreflect.Name(c.Operation))
	if c.Response != nil {
		return json.RawMessage(must(protojson.Marshal(parse(*c.Response, method.Output()))))
	}
	tls := must(credentials.NewClientTLSFromFile(os.Args[3], ""))
	connection := must(grpc.NewClient(os.Args[2], grpc.WithTransportCredentials(tls)))
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+c.Key)
	stream := must(connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/kestrel.v1."+c.Service+"/"+c.Operation))
	check(stream.SendMsg(parse(c.Request, method.Input())))
	answer := parse("", method.Output())
	if err := stream.RecvMsg(answer); err != nil {
		return map[string]string{"code": append(stream.Trailer().Get("kestrel-problem"), err.Error())[0]}
	}
	return json.RawMessage(must(protojson.Marshal(answer)))
}

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.InputStream;
import java.io.PrintStream;
import java.util.HexFormat;
import java.util.Scanner;
import java.util.stream.Stream;
import kestrel.v1.LedgerGrpc;
import kestrel.v1.OperatorGrpc;

/** Makes the calls of test_grpc.py with the code of protoc and grpc-java. */
public final class GrpcReader {
    private static InputStream bytes(JsonObject call, String field) {
        return new ByteArrayInputStream(HexFormat.of().parseHex(call.get(field).getAsString()));
    }

    private static Metadata.Key<String> header(String name) {
        return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
    }

    private static <I, O> O answer(Channel channel, MethodDescriptor<I, O> method, JsonObject call) {
        if (call.has("response")) {
            return method.parseResponse(bytes(call, "response"));
        }
        var metadata = new Metadata();
        metadata.put(header("authorization"), "Bearer " + call.get("key").getAsString());
        var authorized = ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(metadata));
        I request = method.parseRequest(bytes(call, "request"));
        return ClientCalls.blockingServerStreamingCall(authorized, method, CallOptions.DEFAULT, request).next();
    }

    public static void main(String[] args) throws Exception {
        var tls = TlsChannelCredentials.newBuilder().trustManager(new File(args[1])).build();
        var channel = Grpc.newChannelBuilder(args[0], tls).build();
        var output = new PrintStream(System.out, true, UTF_8);
        for (var lines = new Scanner(System.in, UTF_8); lines.hasNextLine(); ) {
            var call = JsonParser.parseString(lines.nextLine()).getAsJsonObject();
            MethodDescriptor<?, ?> method = Stream.of(LedgerGrpc.getServiceDescriptor(), OperatorGrpc.getServiceDescriptor())
                    .flatMap(service -> service.getMethods().stream())
                    .filter(it -> it.getBareMethodName().equals(call.get("operation").getAsString()))
                    .findFirst()
                    .orElseThrow();
            try {
                var answer = (Message) answer(channel, method, call);
                output.println(JsonFormat.printer().omittingInsignificantWhitespace().print(answer));
            } catch (StatusRuntimeException failure) {
                output.println("{\"code\": \"" + failure.getTrailers().get(header("kestrel-problem")) + "\"}");
            }
        }
        channel.shutdownNow();
    }
}

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.PrintStream;
import java.lang.reflect.InvocationTargetException;
import java.util.Arrays;
import java.util.Scanner;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.JSON;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.Problem;

/** Makes the calls of test_http.py with OpenAPI Generator's client. */
public final class HttpReader {
    private static Object answer(JsonObject call) throws Exception {
        var client = new ApiClient().setBasePath(call.get("url").getAsString());
        client.setBearerToken(call.get("key").getAsString());
        var method = Arrays.stream(DefaultApi.class.getMethods())
                .filter(it -> it.getName().equalsIgnoreCase(call.get("operation").getAsString()))
                .findFirst()
                .orElseThrow();
        var arguments = new Object[method.getParameterCount()];
        for (int nth = 0; nth < arguments.length; nth++) {
            var value = call.getAsJsonArray("arguments").get(nth).getAsJsonObject().get("value");
            arguments[nth] = JSON.getGson().fromJson(value, method.getParameterTypes()[nth]);
        }
        try {
            return method.invoke(new DefaultApi(client), arguments);
        } catch (InvocationTargetException thrown) {
            if (thrown.getCause() instanceof ApiException failure && failure.getCode() != 0) {
                return Problem.fromJson(failure.getResponseBody());
            }
            throw thrown;
        }
    }

    public static void main(String[] args) throws Exception {
        var output = new PrintStream(System.out, true, UTF_8);
        for (var lines = new Scanner(System.in, UTF_8); lines.hasNextLine(); ) {
            Object answer = answer(JsonParser.parseString(lines.nextLine()).getAsJsonObject());
            output.println(JSON.getGson().toJson(answer));
        }
    }
}

import java.io.*;
import java.net.URI;
import java.net.http.*;
import java.nio.file.*;
import java.util.*;
import java.util.regex.Pattern;

/** java Hub.java URL TOKEN_FILE OUTBOX BOOKS: pays each line of the outbox, answers offers, and books every event. */
record Hub(HttpClient http, String url, String token) {
    public static void main(String[] args) throws Exception {
        var hub = new Hub(HttpClient.newHttpClient(), args[0] + "/v1/messages", Files.readString(Path.of(args[1])).trim());
        var books = Path.of(args[3]);
        while (true) try {
            for (var instruction : Files.readAllLines(Path.of(args[2]))) hub.ask("", instruction).close();
            var cursor = Files.readAllLines(books).stream().reduce("earliest", (older, line) -> line.split(" ")[0]);
            try (var events = new BufferedReader(new InputStreamReader(hub.ask("?format=json&cursor=" + cursor, null), "UTF-8"))) {
                var event = new HashMap<String, String>();
                for (String line; (line = events.readLine()) != null; ) {
                    if (!line.isEmpty()) { event.put(line.split(": ", 2)[0], line.split(": ", 2)[1]); continue; }
                    var data = event.remove("data");
                    if (data == null || event.get("event").equals("cursor")) continue;
                    var answer = field(data, "to").equals("201") ? "\"accept\"" : "\"reject\", \"reason\": \"AC04\"";
                    if (event.get("event").equals("incoming.offered")) hub.ask("", "{\"type\": %s, \"id\": \"%s\", \"payer\": %s}"
                        .formatted(answer, field(data, "id"), field(data, "payer"))).close();
                    Files.writeString(books, event.get("id") + " " + data + "\n", StandardOpenOption.APPEND, StandardOpenOption.SYNC);
                }
            }
        } catch (IOException notYetKnown) { Thread.sleep(200); }
    }
    InputStream ask(String query, String body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(url + query)).header("Authorization", "Bearer " + token);
        if (body != null) request.POST(HttpRequest.BodyPublishers.ofString(body));
        var response = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        if (response.statusCode() == 200) return response.body();
        var why = new String(response.body().readAllBytes());
        throw response.statusCode() >= 502 ? new IOException(why) : new IllegalStateException(why);
    }
    static String field(String json, String name) {
        return Pattern.compile("\"" + name + "\":\"(.*?)\"").matcher(json).results().findFirst().map(it -> it.group(1)).orElse(""); }
}

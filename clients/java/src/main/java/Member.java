import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonParseException;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.Accept;
import org.openapitools.client.model.Answer;
import org.openapitools.client.model.Cursor;
import org.openapitools.client.model.Request;
import org.openapitools.client.model.Transfer;
import org.tomlj.Toml;

/** A member bank that speaks HTTP, through the client that OpenAPI Generator makes. See docs/languages.md. */
public final class Member {
    private static final int ATTEMPT_TIMEOUT_MS = 3_000;
    private static final int PAUSE_MS_MAX = 2_000;
    /** The ledger records a payment only within 45 s of its {@code created_s}. */
    private static final int CALL_TIMEOUT_S = 40;

    private static final Pattern PAYMENT = Pattern.compile(
            "(?is)([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}) (\\d+) (\\d+) (\\d+)(?: (.*))?");

    private final Signer signer;
    private final List<DefaultApi> replicas = new ArrayList<>();
    private final String timeline;
    private int gateway;

    private interface Attempt<T> {
        T at(DefaultApi api) throws ApiException, InterruptedException;
    }

    private Member(Path profilePath, Path keyPath) throws Exception {
        var profile = Toml.parse(profilePath);
        signer = new Signer(Files.readString(keyPath), profile.getString("cluster"));
        var tables = profile.getArray("replica");
        for (int id = 0; id < tables.size(); id++) {
            var client = new ApiClient()
                    .setBasePath("https://" + tables.getTable(id).getString("address"))
                    .setSslCaCert(new ByteArrayInputStream(profile.getString("ca_certificate").getBytes(UTF_8)))
                    .setConnectTimeout(ATTEMPT_TIMEOUT_MS)
                    .setReadTimeout(ATTEMPT_TIMEOUT_MS);
            client.setBearerToken(signer.bearer);
            replicas.add(new DefaultApi(client));
        }
        timeline = call(api -> api.getClient("0", null, null, /* evenIfRetired= */ true, null)).getTimeline();
    }

    /** Repeats an attempt at one replica after another, until one gives an answer. */
    private <T> T call(Attempt<T> attempt) throws ApiException, InterruptedException {
        var deadline = Instant.now().plusSeconds(CALL_TIMEOUT_S);
        for (int pauseMs = 50; ; pauseMs = Math.min(2 * pauseMs, PAUSE_MS_MAX)) {
            try {
                return attempt.at(replicas.get(gateway));
            } catch (ApiException | JsonParseException failure) {
                // The status is 0 if no reply came. One that is cut short fails in the parser.
                int status = failure instanceof ApiException it ? it.getCode() : 0;
                if (!List.of(0, 429, 503).contains(status) || Instant.now().isAfter(deadline)) {
                    throw failure;
                }
                Object why = status == 0 ? failure.getCause() : ((ApiException) failure).getResponseBody();
                System.err.println("leaving replica " + gateway + ": " + why);
                gateway = (gateway + 1) % replicas.size();
                Thread.sleep(pauseMs);
            }
        }
    }

    /** Prints the request's verdict. Every attempt sends the same batch, so at most one is applied. */
    private void submit(UUID id, Request request, String since) throws Exception {
        var batch = signer.batch(request, timeline).since(since);
        Answer answer;
        try {
            answer = call(api -> {
                var response = api.submitBatch(batch);
                if (response.getRetry() != null) {
                    Thread.sleep(response.getRetry().getAfterMs());
                    throw new ApiException(503, null, "it asks for a retry");
                }
                return response.getAnswers().get(0);
            });
        } catch (ApiException failure) {
            throw new IllegalStateException(id + " may or may not be paid", failure);
        }
        System.out.println(id + " " + switch (answer.getVerdict()) {
            case "settled" -> "settled " + answer.getHeight() + ":" + answer.getIndex();
            case "refused" -> "refused " + answer.getRefusal();
            case "conflict" -> "conflict";
            default -> throw new IllegalStateException(id + " may or may not be paid: " + answer.getVerdict());
        });
    }

    /** {@code since} is a checked token from before any of the payments was first sent, or null. */
    private void pay(String since) throws Exception {
        var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            if (line.isBlank()) {
                continue;
            }
            var words = PAYMENT.matcher(line.strip());
            if (!words.matches()) {
                throw new IllegalArgumentException("expected UUID FROM TO AMOUNT [REFERENCE]: " + line);
            }
            var id = UUID.fromString(words.group(1));
            var transfer = new Transfer().from(words.group(2)).to(words.group(3)).amount(words.group(4));
            transfer.setReference(words.group(5));
            submit(id, new Request().paymentId(id).createdS(Instant.now().getEpochSecond()).transfer(transfer), since);
        }
    }

    private void accept() throws Exception {
        // A bank would save the cursor after each page, and resume from it. Without one the feed starts now.
        var page = call(api ->
                api.readFeed(null, null, null, null, null, /* onlyEvents= */ true, null, null, null, null));
        System.out.println("waiting for offers");
        while (true) {
            Cursor next = page.getNext();
            page = call(api -> api.readFeed(
                    next.getHeight(), next.getIndex(), null, null, null, true, null, null, null, null));
            for (var item : page.getEvents()) {
                var event = item.getEvent();
                if (event.getKind().equals("offered")) {
                    var accept = new Accept().payer(event.getPayer()).paymentId(event.getPaymentId());
                    submit(event.getPaymentId(), new Request().accept(accept), null);
                }
            }
        }
    }

    public static void main(String[] args) throws Exception {
        switch (args.length == 3 || args.length == 4 ? args[2] : "") {
            case "pay" -> new Member(Path.of(args[0]), Path.of(args[1])).pay(args.length == 4 ? args[3] : null);
            case "accept" -> new Member(Path.of(args[0]), Path.of(args[1])).accept();
            default -> throw new IllegalArgumentException("usage: Member PROFILE KEY_FILE accept | pay [SINCE]");
        }
    }
}

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.time.Instant;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.Blake3;
import org.apache.commons.codec.digest.DigestUtils;
import org.openapitools.client.model.BatchSignature;
import org.openapitools.client.model.Request;
import org.openapitools.client.model.SubmitBatchRequest;

/** Signs batches of one request that has no number, as docs/signing.md describes. */
final class Signer {
    private static final HexFormat HEX = HexFormat.of();

    /** The only form of the key that a replica may see. */
    final String bearer;

    private final byte[] identity, cluster, salt;
    private final PrivateKey key;

    Signer(String keyText, String clusterId) throws GeneralSecurityException {
        var parts = Pattern.compile("kestrel-signing_(\\d+)_(\\d+)_([0-9a-f]{64})").matcher(keyText.strip());
        if (!parts.matches()) {
            throw new IllegalArgumentException("a signing key looks like kestrel-signing_MEMBER_ID_SECRET");
        }
        byte[] seed = HEX.parseHex(parts.group(3));
        byte[] secret = deriveKey("kestrel bearer secret v1", seed);
        bearer = String.join("_", "kestrel", parts.group(1), parts.group(2), HEX.formatHex(secret));
        identity = u64(parts.group(1), parts.group(2));
        cluster = HEX.parseHex(clusterId);
        salt = deriveKey("kestrel member key v1", secret);
        key = KeyFactory.getInstance("Ed25519").generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed));
    }

    SubmitBatchRequest batch(Request request, String timeline) throws GeneralSecurityException {
        String client = "0", seq = "0";
        String expires = Long.toString(Instant.now().getEpochSecond() + 300);
        byte[] stamp = hash(0, salt, u64(client, seq), u8(0));
        byte[] group = hash(3, hash(1, stamp, encode(request)));
        var ed25519 = Signature.getInstance("Ed25519");
        ed25519.initSign(key);
        ed25519.update("kestrel batch 1".getBytes(UTF_8));
        ed25519.update(hash(4, cluster, u64(timeline), identity, u64(expires), group));
        var signature = new BatchSignature().expiresS(expires).ed25519(HEX.formatHex(ed25519.sign()));
        return new SubmitBatchRequest().client(client).addRequestsItem(request).timeline(timeline).signature(signature);
    }

    /** Covers an acceptance, and a transfer with a payment id. docs/receipts.md has the others. */
    private static byte[] encode(Request request) {
        var accept = request.getAccept();
        if (accept != null) {
            return concat(u8(57), u64(accept.getPayer()), uuid(accept.getPaymentId()));
        }
        var transfer = request.getTransfer();
        byte[] text = transfer.getReference() == null ? new byte[0] : transfer.getReference().getBytes(UTF_8);
        byte[] reference = text.length == 0 ? u8(0) : concat(u8(1), u64(Integer.toString(text.length)), text);
        byte[] id = concat(u8(45), uuid(request.getPaymentId()), u64(request.getCreatedS().toString()));
        return concat(id, u8(0), u64(transfer.getFrom(), transfer.getTo(), transfer.getAmount()), reference);
    }

    private static byte[] deriveKey(String context, byte[] material) {
        return Blake3.initKeyDerivationFunction(context.getBytes(UTF_8)).update(material).doFinalize(32);
    }

    private static byte[] hash(int tag, byte[]... parts) {
        return DigestUtils.sha256(concat(u8(tag), concat(parts)));
    }

    /** The API gives 64-bit numbers as strings, and they are unsigned. */
    private static byte[] u64(String... numbers) {
        var bytes = ByteBuffer.allocate(8 * numbers.length).order(ByteOrder.LITTLE_ENDIAN);
        for (String number : numbers) {
            bytes.putLong(Long.parseUnsignedLong(number));
        }
        return bytes.array();
    }

    private static byte[] u8(int number) {
        return new byte[] {(byte) number};
    }

    private static byte[] uuid(UUID id) {
        return HEX.parseHex(id.toString().replace("-", ""));
    }

    private static byte[] concat(byte[]... parts) {
        var bytes = new ByteArrayOutputStream();
        for (byte[] part : parts) {
            bytes.writeBytes(part);
        }
        return bytes.toByteArray();
    }
}

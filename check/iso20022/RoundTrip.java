import com.prowidesoftware.swift.model.mx.AbstractMX;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads each message into Prowide's model of its schema, and writes what that kept to FILE.kept. */
class RoundTrip {
    public static void main(String[] files) throws Exception {
        for (String file : files) {
            AbstractMX message = AbstractMX.parse(Files.readString(Path.of(file)));
            Files.writeString(Path.of(file + ".kept"), message.document());
        }
    }
}

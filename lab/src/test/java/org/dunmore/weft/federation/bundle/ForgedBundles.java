package org.dunmore.weft.federation.bundle;

import java.util.List;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.RoomId;

/** Writes authentic bundles with arbitrary content. */
public final class ForgedBundles {
    private ForgedBundles() {}

    /** Returns a bundle that lists {@code roomId}, and then has the encoded message {@code frame}. */
    public static byte[] encodeBundle(ServerIdentity writer, ServerKey recipient, RoomId roomId, byte[] frame) {
        BundleCipher cipher = BundleCipher.createForWriting(recipient);
        ByteWriter bundle = new ByteWriter().writeBytes(cipher.getHeader());
        List.of(
                        BundleRecord.createWriterRecord(writer, cipher),
                        new BundleRecord(
                                BundleRecord.ROOM_LIST,
                                new ByteWriter()
                                        .writeList(List.of(roomId), RoomId::write)
                                        .toByteArray()),
                        new BundleRecord(BundleRecord.MESSAGE, frame),
                        new BundleRecord(BundleRecord.END, new byte[0]))
                .forEach(record -> bundle.writeBytes(record.encryptWith(cipher)));
        return bundle.toByteArray();
    }
}

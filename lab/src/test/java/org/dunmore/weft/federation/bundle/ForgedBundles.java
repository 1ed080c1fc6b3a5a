package org.dunmore.weft.federation.bundle;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.RoomId;

/** Writes authentic bundles with arbitrary content. */
public final class ForgedBundles {
    private ForgedBundles() {}

    /** Returns the names of the record types that {@link BundleRecord} declares, with their numbers. */
    public static SortedMap<String, Integer> listRecordTypes() {
        SortedMap<String, Integer> types = new TreeMap<>();
        for (Field field : BundleRecord.class.getDeclaredFields()) {
            try {
                if (Modifier.isStatic(field.getModifiers()) && field.getType() == int.class) {
                    types.put(field.getName(), field.getInt(null));
                }
            } catch (IllegalAccessException e) {
                throw new LinkageError("cannot read " + field, e);
            }
        }
        return types;
    }

    /** Returns a bundle that lists {@code roomId}, and then has the encoded message {@code frame}. */
    public static byte[] encodeBundle(ServerIdentity writer, ServerKey recipient, RoomId roomId, byte[] frame) {
        return encodeBundle(writer, recipient, List.of(roomId), List.of(Map.entry(BundleRecord.MESSAGE, frame)));
    }

    /** Returns a bundle that lists {@code roomIds}, and then has a record for each type and payload. */
    public static byte[] encodeBundle(
            ServerIdentity writer,
            ServerKey recipient,
            List<RoomId> roomIds,
            List<Map.Entry<Integer, byte[]>> payloads) {
        List<BundleRecord> records = new ArrayList<>();
        BundleCipher cipher = BundleCipher.createForWriting(recipient);
        records.add(BundleRecord.createWriterRecord(writer, cipher));
        records.add(new BundleRecord(
                BundleRecord.ROOM_LIST,
                new ByteWriter().writeList(roomIds, RoomId::write).toByteArray()));
        payloads.forEach(entry -> records.add(new BundleRecord(entry.getKey(), entry.getValue())));
        records.add(new BundleRecord(BundleRecord.END, new byte[0]));
        ByteWriter bundle = new ByteWriter().writeBytes(cipher.getHeader());
        records.forEach(record -> bundle.writeBytes(record.encryptWith(cipher)));
        return bundle.toByteArray();
    }
}

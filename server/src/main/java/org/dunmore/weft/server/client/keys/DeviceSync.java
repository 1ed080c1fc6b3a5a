package org.dunmore.weft.server.client.keys;

import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.client.sync.SyncExtension;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The sections of /sync for encryption: to-device messages, changed device lists and the counts of keys. */
final class DeviceSync implements SyncExtension {
    private static final int MAX_CACHED_USERS = 16_384;

    /** A fallback key becomes due for rotation without any write. */
    private static final long STATUS_CACHE_MILLIS = 3_600_000;

    /** A device that has no key to claim for this long after a sync has ignored its count. */
    private static final long UPLOAD_TIMEOUT_MILLIS = 10_000;

    private static final String OLM_ALGORITHM = "signed_curve25519";

    private final TimeSource time;
    private final LocalKeys localKeys;
    private final OneTimeKeys oneTimeKeys;
    private final DeviceInboxes inboxes;
    private final DeviceListChanges changes;
    private final KeyCitations citations;
    private final long runId;
    private final Map<String, Map<String, KeyStatus>> statusesByUser = new LruMap<>(MAX_CACHED_USERS);

    private record KeyStatus(
            boolean hasIdentity, boolean isExhausted, boolean hasRaisedCount, byte[] properties, long expiryMillis) {}

    private record Cursor(long changeNumber, DeviceInboxes.Position inboxPosition) {
        static final Cursor EMPTY = new Cursor(DeviceListChanges.UNKNOWN_NUMBER, DeviceInboxes.Position.START);
    }

    DeviceSync(
            TimeSource time,
            LocalKeys localKeys,
            OneTimeKeys oneTimeKeys,
            DeviceInboxes inboxes,
            DeviceListChanges changes,
            KeyCitations citations,
            long runId) {
        this.citations = citations;
        this.time = time;
        this.localKeys = localKeys;
        this.oneTimeKeys = oneTimeKeys;
        this.inboxes = inboxes;
        this.changes = changes;
        this.runId = runId;
        localKeys.addChangeListener(statusesByUser::remove);
        oneTimeKeys.setChangeListener(statusesByUser::remove);
    }

    @Override
    public SyncExtension.Update readUpdate(Viewer viewer, @Nullable String cursorText) {
        return readSections(viewer, cursorText, true);
    }

    @Override
    public SyncExtension.Update readKeyUpdate(Viewer viewer, @Nullable String cursorText) {
        return readSections(viewer, cursorText, false);
    }

    private SyncExtension.Update readSections(Viewer viewer, @Nullable String cursorText, boolean readsInbox) {
        DeviceAddress device = new DeviceAddress(viewer.userId(), viewer.deviceId());
        Cursor since = cursorText == null ? Cursor.EMPTY : parseCursor(cursorText);
        KeyStatus status = getStatus(device);
        DeviceInboxes.Page page = readsInbox
                ? inboxes.readPage(device, since.inboxPosition)
                : new DeviceInboxes.Page(List.of(), DeviceInboxes.Position.START);
        long changeNumber = status.hasIdentity ? changes.observeChanges(viewer.userId()) : since.changeNumber;
        boolean hasChanges = cursorText != null && changeNumber != since.changeNumber;
        String nextCursor = formatCursor(new Cursor(changeNumber, page.endPosition()), status.hasRaisedCount);
        if (!hasChanges && page.events().isEmpty()) {
            return new SyncExtension.Update(nextCursor, status.properties, false);
        }
        ObjectNode sections = JsonFields.createObject();
        ArrayNode events = sections.putObject("to_device").putArray("events");
        page.events().forEach(event -> events.add(Json.MAPPER.readTree(event)));
        if (hasChanges) {
            sections.set("device_lists", changes.renderChanges(viewer.userId(), since.changeNumber));
        }
        return new SyncExtension.Update(
                nextCursor,
                new ByteWriter()
                        .writeBytes(status.properties)
                        .writeByte(',')
                        .writeBytes(renderProperties(sections))
                        .toByteArray(),
                true);
    }

    @Override
    public boolean withholdsRoom(Room room) {
        return citations.withholdsRoom(room);
    }

    /** Answers {@code /keys/changes}. The result also has the changes after the token {@code to}. */
    Response getChanges(Request request, Session session) {
        Cursor since = parseCursor(SyncExtension.getCursor(request.getQueryParameter("from")));
        return Response.fromJson(changes.renderChanges(session.userId(), since.changeNumber));
    }

    private KeyStatus getStatus(DeviceAddress device) {
        Map<String, KeyStatus> statuses = statusesByUser.computeIfAbsent(device.userId(), _ -> new HashMap<>(2));
        KeyStatus status = statuses.get(device.deviceId());
        if (status == null || status.expiryMillis < time.getMonotonicMillis()) {
            status = readStatus(device, status != null && status.isExhausted);
            statuses.put(device.deviceId(), status);
        }
        return status;
    }

    private KeyStatus readStatus(DeviceAddress device, boolean wasExhausted) {
        ObjectNode counts = oneTimeKeys.countKeys(device);
        boolean hasIdentity = localKeys.findDeviceKeys(device) != null;
        boolean isExhausted = hasIdentity
                && counts.get(OLM_ALGORITHM).intValue() == 0
                && localKeys.getFallbackKeys(device).isEmpty();
        if (isExhausted && wasExhausted) {
            // matrix-nio 0.20.1 reads 0 as an absent count, so no new sender could ever encrypt to it.
            counts.put(OLM_ALGORITHM, 1);
        }
        ObjectNode sections = JsonFields.createObject().set("device_one_time_keys_count", counts);
        localKeys
                .listFreshFallbackAlgorithms(device)
                .forEach(sections.putArray("device_unused_fallback_key_types")::add);
        return new KeyStatus(
                hasIdentity,
                isExhausted,
                isExhausted && wasExhausted,
                renderProperties(sections),
                time.getMonotonicMillis() + (isExhausted ? UPLOAD_TIMEOUT_MILLIS : STATUS_CACHE_MILLIS));
    }

    private static byte[] renderProperties(ObjectNode object) {
        byte[] json = JsonFields.serializeValue(object);
        return Arrays.copyOfRange(json, 1, json.length - 1);
    }

    /** {@code hasRaisedCount} only changes the token, because matrix-nio ignores a response that repeats it. */
    private String formatCursor(Cursor cursor, boolean hasRaisedCount) {
        if (cursor.equals(Cursor.EMPTY)) {
            return "";
        }
        ByteWriter writer =
                new ByteWriter().writeLong(runId).writeBoolean(hasRaisedCount).writeSignedVarint(cursor.changeNumber);
        if (!cursor.inboxPosition.equals(DeviceInboxes.Position.START)) {
            writer.writeLong(cursor.inboxPosition.lastNumber()).writeLong(cursor.inboxPosition.digest());
        }
        return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    private Cursor parseCursor(String text) {
        if (text.isEmpty()) {
            return Cursor.EMPTY;
        }
        try {
            ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text));
            boolean isOfThisRun = reader.readLong() == runId;
            reader.readBoolean();
            long changeNumber = reader.readSignedVarlong();
            return new Cursor(
                    isOfThisRun ? changeNumber : DeviceListChanges.UNKNOWN_NUMBER,
                    reader.getRemaining() == 0
                            ? DeviceInboxes.Position.START
                            : new DeviceInboxes.Position(reader.readLong(), reader.readLong()));
        } catch (MalformedDataException | IllegalArgumentException _) {
            throw MatrixException.createInvalidParameterError("the sync token has a malformed suffix");
        }
    }
}

package org.dunmore.weft.lab.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.dunmore.weft.lab.matrix.HttpStatusException;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.databind.JsonNode;

/** Sends files to a room, and requests them, as the observers of this host's servers. */
public record Attachments(Accounts accounts, EventSender sender, RunClock clock) {
    /** Below the default limit of a file. */
    private static final int MAX_FILE_BYTES = 25_000_000;

    private static final int NOT_YET_UPLOADED = 504;

    /** Uploads {@code byteCount} random bytes on {@code server}, cites each file in {@code room}, and returns the URIs. */
    public List<String> sendFiles(Population.Room room, int server, long byteCount) throws IOException {
        List<String> uris = new ArrayList<>();
        for (long offset = 0; offset < byteCount; offset += MAX_FILE_BYTES) {
            byte[] bytes = new byte[(int) Math.min(MAX_FILE_BYTES, byteCount - offset)];
            new SplittableRandom(offset).nextBytes(bytes);
            String uri = accounts.getReader(server).uploadFile(bytes).join();
            JsonNode content = MatrixClient.createTextContent("file")
                    .put("msgtype", "m.file")
                    .put("url", uri);
            EventSender.Request request = new EventSender.Request(
                    EventSender.Source.FILL, room.index(), server, "m.room.message", null, content, clock.getMicros());
            if (sender.sendEvent(request).join() != EventSender.Outcome.CONFIRMED) {
                throw new IOException("server " + server + " did not confirm the message that cites " + uri);
            }
            uris.add(uri);
        }
        return uris;
    }

    /** Makes {@code server} start fetching each of {@code uris}. Throws unless it reports the file as pending. */
    public void requestFiles(int server, List<String> uris) throws IOException {
        for (String uri : uris) {
            int status = accounts.getReader(server)
                    .downloadFile(uri, 0)
                    .handle((_, failure) -> failure == null ? 200 : HttpStatusException.getStatus(failure))
                    .join();
            if (status != NOT_YET_UPLOADED) {
                throw new IOException("server %d returned status %d for %s, expected %d"
                        .formatted(server, status, uri, NOT_YET_UPLOADED));
            }
        }
    }
}

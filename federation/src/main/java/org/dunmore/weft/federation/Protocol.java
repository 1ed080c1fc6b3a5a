package org.dunmore.weft.federation;

import java.util.List;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.compression.BatchCodec;
import org.dunmore.weft.federation.compression.IdShortener;
import org.dunmore.weft.federation.wire.AbbreviatedPacks;
import org.dunmore.weft.federation.wire.ArchiveMessage;
import org.dunmore.weft.federation.wire.CiphertextCodec;
import org.dunmore.weft.federation.wire.LinkMessage;
import org.dunmore.weft.federation.wire.LogMessage;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.ReceiptMessage;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.dunmore.weft.federation.wire.ReportMessage;
import org.dunmore.weft.federation.wire.RoomVersionFeatures;

/**
 * The federation protocol as a state machine without I/O or threads. One thread calls the input methods, then
 * {@link #poll()}, then performs {@link #drainEffects()}. Input for an unknown connection ID is ignored.
 */
public interface Protocol {
    /** The TLS application protocol name, which carries the wire format version. */
    String APPLICATION_PROTOCOL = "weft/3";

    /** The optional features that this version names to its peers. */
    List<String> FEATURES = RoomVersionFeatures.listFeatures(
            MediaMessage.FEATURE,
            Message.DirectPack.FEATURE,
            LogMessage.FEATURE,
            ArchiveMessage.FEATURE,
            MailboxMessage.FEATURE,
            MailboxMessage.HomeRequest.FEATURE,
            BatchCodec.FEATURE,
            IdShortener.FEATURE,
            CiphertextCodec.FEATURE,
            AbbreviatedPacks.FEATURE,
            LinkMessage.FEATURE,
            RelayMessage.TrunkOpen.FEATURE,
            ReceiptMessage.FEATURE,
            ReceiptMessage.SEEN_FEATURE,
            MediaMessage.PathQuery.FEATURE,
            ReportMessage.FEATURE,
            Message.RoomDigests.FEATURE,
            Message.DirectoryDigest.BUCKETS_FEATURE,
            Message.Pull.FEATURE,
            Message.Pull.EXPIRY_FEATURE,
            Message.Pull.REDACTIONS_FEATURE,
            Message.RangeRequest.FEATURE,
            Message.InviteReport.FEATURE,
            Message.InviteDecline.FEATURE);

    /** The limit on one frame. On the wire a frame follows its length, a 3-byte big-endian integer. */
    int MAX_FRAME_BYTES = 512 * 1024;

    /** Reports that TCP connected, with the round-trip time of its handshake. */
    void onDialed(long connectionId, int roundTripMillis);

    /** Reports that TLS completed on a dialed connection. */
    void onSecured(long connectionId, ServerCertificate certificate);

    /**
     * Reports an inbound connection that completed TLS, and returns its ID.
     *
     * @param roundTripMillis as TCP has measured it, which may be only as far as a proxy
     * @param handshakeMillis from the first bytes of TLS to its completion, which is a round trip to the peer itself
     */
    long onAccepted(ServerCertificate certificate, int roundTripMillis, int handshakeMillis);

    void onFrame(long connectionId, byte[] frame);

    /** Reports bytes that do not complete a frame. On a slow link a frame may take longer than the response timeout. */
    void onPartialFrame(long connectionId);

    /** Reports that the socket took a frame of {@code frameBytes}, length prefix excluded. */
    void onWritten(long connectionId, int frameBytes);

    void onClosed(long connectionId);

    void onSynced(long token);

    /** While false, the protocol stores no events from peers. */
    void setStorageAvailable(boolean available);

    /**
     * Runs due timers and one bounded slice of queued work. Call it after input and after any local write to a room.
     *
     * @return milliseconds until the next call is due; 0 if work remains, which should follow a pass over the sockets
     */
    long poll();

    List<Effect> drainEffects();
}

package org.dunmore.weft.federation.serverlog;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * The stored progress of the server log's return after a known or suspected loss. The first stage lasts until every
 * unrevoked replica of the merged roster has returned its copy. If the roster has no complete replica, or one of those
 * holds no copy, it lasts until every server of the directory has answered. The second stage always does, because any
 * server can have become a replica in a split from the others.
 */
@SuppressWarnings("EnumOrdinal") // The order of Answer is part of the data format.
final class LogCompleteness {
    private static final byte[] KEY = Table.DATA_LOSS.createKey(3);

    private final NodeContext context;
    private final Directory directory;
    private final RoomRecovery recovery;
    private final ReplicaRoster roster;

    /** The servers that have answered over a connection: true if they returned a log, and false if they held none. */
    private final Map<String, Boolean> heldLogByName = new TreeMap<>();

    /** The loss to which the other fields refer. */
    private @Nullable Long lossId;

    private boolean complete;

    LogCompleteness(NodeContext context, Directory directory, RoomRecovery recovery, ReplicaRoster roster) {
        this.context = context;
        this.directory = directory;
        this.recovery = recovery;
        this.roster = roster;
        byte[] value = context.store().get(KEY);
        // A restored backup may hold the progress after an earlier loss.
        if (value != null && Objects.equals(recovery.findLossId(), ByteReader.getLong(value, 0))) {
            ByteReader in = new ByteReader(value);
            lossId = in.readLong();
            complete = in.readBoolean();
            while (in.getRemaining() > 0) {
                heldLogByName.put(in.readTrustedString(), in.readBoolean());
            }
        }
    }

    /** Returns whether the first stage after the latest loss continues. */
    boolean isIncomplete() {
        return recovery.findLossId() != null && !(complete && isCurrent());
    }

    /** Returns whether all awaited servers have answered, or the wait for them has timed out. */
    boolean hasAllAnswers() {
        return hasAllAnswersExcept(Set.of());
    }

    /** Like {@link #hasAllAnswers}, but does not await the servers of {@code exemptNames}, which must hold a log. */
    boolean hasAllAnswersExcept(Set<String> exemptNames) {
        return recovery.hasTimedOut()
                || (isCurrent()
                        && (trustsRoster() || !recovery.mayLackServers())
                        && streamAwaitedNames().allMatch(exemptNames::contains));
    }

    /** Returns whether the second stage continues. */
    boolean awaitsAnyServer() {
        return recovery.findLossId() != null
                && !recovery.hasTimedOut()
                && (!isCurrent()
                        || recovery.mayLackServers()
                        || streamUnansweredNames(true).findAny().isPresent());
    }

    /** Returns the servers that either stage awaits. */
    List<String> listUnansweredNames() {
        return awaitsAnyServer()
                ? streamUnansweredNames(true).distinct().sorted().toList()
                : List.of();
    }

    /** Returns the servers that the first stage awaits. */
    List<String> listAwaitedNames() {
        return isIncomplete() && !recovery.hasTimedOut()
                ? streamAwaitedNames().distinct().sorted().toList()
                : List.of();
    }

    /** Stores the answers of {@code replicas}. Call it only while the recovery has a loss ID. */
    void recordAnswers(Iterable<Replica> replicas) {
        if (!isCurrent()) {
            // A server that held no log may since have received an incomplete one.
            heldLogByName.values().removeIf(heldLog -> heldLog || complete);
            lossId = recovery.findLossId();
            complete = false;
        }
        for (Replica replica : replicas) {
            if (!heldLogByName.containsKey(replica.peer.getName()) && replica.hasAnswered()) {
                heldLogByName.put(replica.peer.getName(), replica.heldLogAtFirstContact());
            }
        }
        storeProgress();
    }

    /** Sets whether the first stage has ended. */
    void setComplete(boolean value) {
        complete = value;
        storeProgress();
    }

    /** Returns whether the key of {@code name} is revoked, or the wait has ended without its answer. */
    boolean isAbandoned(String name) {
        Peer peer = directory.findPeer(name);
        return isRevoked(name) || (recovery.hasTimedOut() && (peer == null || recovery.isUncompared(peer)));
    }

    private boolean isCurrent() {
        return Objects.equals(lossId, recovery.findLossId());
    }

    private boolean trustsRoster() {
        List<String> names = roster.listCompleteNames().stream()
                .filter(name -> !isRevoked(name))
                .toList();
        return !names.isEmpty() && names.stream().allMatch(name -> heldLogByName.getOrDefault(name, true));
    }

    private Stream<String> streamAwaitedNames() {
        return streamUnansweredNames(!trustsRoster());
    }

    private Stream<String> streamUnansweredNames(boolean includesDirectory) {
        Stream<String> otherNames = !includesDirectory
                ? Stream.empty()
                : directory.getPeers().stream()
                        .map(Peer::getName)
                        .filter(name -> directory.findCertificate(name) != null);
        return Stream.concat(roster.listNames().stream(), otherNames)
                .filter(name ->
                        !heldLogByName.containsKey(name) && !name.equals(context.getServerName()) && !isRevoked(name));
    }

    private boolean isRevoked(String name) {
        ServerCertificate certificate = directory.findCertificate(name);
        return certificate != null && !directory.isCurrent(certificate);
    }

    private void storeProgress() {
        ByteWriter out =
                new ByteWriter().writeLong(Objects.requireNonNull(lossId)).writeBoolean(complete);
        heldLogByName.forEach((name, heldLog) -> out.writeString(name).writeBoolean(heldLog));
        byte[] value = out.toByteArray();
        if (!Arrays.equals(value, context.store().get(KEY))) {
            context.store().put(KEY, value);
        }
    }
}

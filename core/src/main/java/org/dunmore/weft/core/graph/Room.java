package org.dunmore.weft.core.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.crypto.Revocation;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** One room: a causally closed, append-only log in topological order, and the state that it defines. */
public final class Room {
    /** The branch on which this process last authored an event. */
    @Nullable
    Branch authoredBranch;

    UrgentMessages.@Nullable Priority priority;

    private final RoomRegistry registry;
    private final KeyValueStore store;
    private final RoomId id;
    private final int number;
    private final EventLog log;
    private final Chains chains;
    private final IdIndex idIndex;
    private final StateGraph stateGraph;
    private final RoomServers servers = new RoomServers(this);
    private @Nullable PackImport pendingImport;
    private IntConsumer packInvalidator = _ -> {};
    private int structuredEndPosition;
    private boolean hasRecoveredOwnEvents;
    private boolean isDeleted;
    private boolean replacesDeletedCopy;

    /** The heads of the room's tombstone that the log lacked at {@link #headsCheckedLength}. Null without a tombstone. */
    private @Nullable List<EventId> missingOwnHeadIds;

    private int headsCheckedLength;
    private int currentFrontier = StateGraph.EMPTY_FRONTIER;

    Room(RoomRegistry registry, KeyValueStore store, RoomId id, int number) {
        this.registry = registry;
        this.store = store;
        this.id = id;
        this.number = number;
        stateGraph = new StateGraph(
                store,
                number,
                registry.caches.state(),
                position -> getEvent(position).getBody());
        log = new EventLog(store, number, registry.caches, stateGraph);
        chains = new Chains(store, number, registry.caches.pages());
        byte[] structuredEnd = store.get(Table.STRUCTURED_ENDS.createKey(number));
        structuredEndPosition = structuredEnd == null ? log.getLength() : ByteReader.getInt(structuredEnd, 0);
        int checkpoint = log.getLength() - log.getLength() % IdIndex.GENERATION_SIZE;
        idIndex = new IdIndex(store, number, log, registry.caches, checkpoint);
        for (int position = checkpoint; position < log.getLength(); position++) {
            StoredEvent event = log.getEvent(position);
            chains.replayRow(event, log);
            idIndex.addEvent(event.getId().getLeadingWord(), position);
        }
        updateCurrentFrontier();
        reloadTombstone();
    }

    public RoomId getId() {
        return id;
    }

    /** Returns the small integer that stands for this room in keys of this server's store. */
    public int getNumber() {
        return number;
    }

    /** Servers learn of a revocation at different times, so no verdict or view may depend on this. */
    public boolean isSignedByRevokedKey(int position) {
        return store.get(Revocation.createStoreKey(
                        getOrigin(getEvent(position)).getCertificate().key()))
                != null;
    }

    /** Returns the position of the newest member event of an earlier holder of the account {@code userId}, or -1. */
    public int findLastEndedPosition(String userId) {
        return registry.findLastEndedPosition(this, userId);
    }

    /** Returns whether the current member event of {@code userId} is that of the account's earlier holder. */
    public boolean hasEndedMembership(String userId) {
        int position = findLastEndedPosition(userId);
        StateEvent member = position < 0 ? null : getCurrentState().get(EventTypes.MEMBER, userId);
        return member != null && member.getPosition() == position;
    }

    /** Returns whether the current member event of {@code userId} gives that user no access. */
    public boolean isMemberHidden(String userId) {
        return getRestrictions().removesUser(userId)
                || hasEndedMembership(userId)
                || (awaitsOwnEvents() && Identifiers.isUserOfServer(userId, registry.getServerName()));
    }

    /** Returns whether a user of this server is joined. */
    public boolean hasLocalMember() {
        return getServers().isJoined(registry.getServerName());
    }

    /** Returns whether this copy has had a {@link RoomTombstone} since the start, so that own events return without any loss. */
    public boolean replacesDeletedCopy() {
        return replacesDeletedCopy;
    }

    public boolean hasTombstone() {
        return missingOwnHeadIds != null;
    }

    /** Returns whether the log lacks a head of its tombstone. Its local memberships are then outdated, and a new event would fork. */
    public boolean awaitsOwnEvents() {
        if (missingOwnHeadIds != null && headsCheckedLength != getLength()) {
            headsCheckedLength = getLength();
            missingOwnHeadIds.removeIf(headId -> findPosition(headId) >= 0);
        }
        return missingOwnHeadIds != null && !missingOwnHeadIds.isEmpty();
    }

    void reloadTombstone() {
        RoomTombstone tombstone = RoomTombstone.readFrom(store, id);
        replacesDeletedCopy |= tombstone != null;
        missingOwnHeadIds = tombstone == null ? null : new ArrayList<>(tombstone.ownHeadIds());
        headsCheckedLength = 0;
    }

    /** Returns whether {@link RoomRegistry#deleteRoom} has removed this copy. A job that holds it must then stop. */
    public boolean isDeleted() {
        return isDeleted;
    }

    void markDeleted() {
        abortPendingImport();
        isDeleted = true;
    }

    /** Returns the position of the newest urgent message, or -1. A link sends this room first to a peer that lacks it. */
    public int getUrgentPosition() {
        return priority == null ? -1 : priority.position();
    }

    /** Returns the number of stored events, merge and inert events included. */
    public int getLength() {
        return log.getLength();
    }

    /** Returns a position from which on every message is without a nested object. */
    public int getStructuredEndPosition() {
        return structuredEndPosition;
    }

    public StoredEvent getEvent(int position) {
        return log.getEvent(position);
    }

    /** Returns the position of the event {@code eventId}, or -1. */
    public int findPosition(EventId eventId) {
        int position = findRecentPosition(eventId);
        return position >= 0 ? position : idIndex.findOlderPosition(eventId);
    }

    /** Like {@link #findPosition(EventId)}, but immediate if the event is the latest of {@code likelyOrigin}. */
    public int findPosition(EventId eventId, @Nullable Origin likelyOrigin) {
        return likelyOrigin != null
                        && likelyOrigin.getLatestBranch().getHeadId().equals(eventId)
                ? likelyOrigin.getLatestBranch().getHeadPosition()
                : findPosition(eventId);
    }

    /**
     * Like {@link #findPosition(EventId)}, but without a scan of the store. It finds the events among the last 520,000 or
     * so that this process appended to any room, which in a heal live events cite at random.
     */
    public int findRecentPosition(EventId eventId) {
        return idIndex.findRecentPosition(eventId);
    }

    /** Like {@link #findPosition(EventId)}, for a peer's tip or head, which may be a short ID. */
    public int resolveReference(EventId reference) {
        return idIndex.resolveReference(reference);
    }

    /** Like {@link #findRecentPosition}, for a peer's tip or head, which may be a short ID. */
    public int resolveRecentReference(EventId reference) {
        return idIndex.resolveRecentReference(reference);
    }

    /** Returns the position of any event whose {@link EventId#getPrefix()} is {@code idPrefix}, or -1. */
    public int findPositionByPrefix(long idPrefix) {
        return idIndex.findPositionByPrefix(idPrefix);
    }

    /** Returns the end of the pack that was imported at {@code startPosition}: see {@link PackImport#getStoredSuffixLength}. */
    public byte[] getTextBlock(int startPosition) {
        return log.texts.getEncodedBlock(startPosition);
    }

    /**
     * Replaces the content of an {@linkplain StoredEvent#isErasable() erasable} event with its remnant, or adds a proof to
     * an erased one. From then on no read returns the content; {@link ErasureScrubber} removes its other copies.
     *
     * @param proof a verified proof, or null on the operator's order
     */
    public void eraseContent(int position, @Nullable ErasureProof proof) {
        StoredEvent event = getEvent(position);
        EventBody formerBody = event.getLocalBody();
        if (event.isEvicted()) {
            getEvictedHistory().eraseStub(event, proof);
        } else {
            log.eraseRow(position, PackedBody.fromBody(formerBody.eraseContent(proof)));
        }
        packInvalidator.accept(position);
        if (formerBody.erasure() == null) {
            store.put(Table.UNSCRUBBED_ERASURES.createKey(number, position), new byte[0]);
            notifyErased(position, formerBody);
        }
    }

    void notifyErased(int position, EventBody formerBody) {
        registry.notifyErased(this, position, formerBody);
    }

    /** Sets the callback that must drop every encoded pack which holds the position of an event that was just erased. */
    public void setPackInvalidator(IntConsumer invalidator) {
        packInvalidator = invalidator;
    }

    public EvictedHistory getEvictedHistory() {
        return new EvictedHistory(store, this, registry.caches);
    }

    EventLog getLog() {
        return log;
    }

    IdIndex getIdIndex() {
        return idIndex;
    }

    TextStore getTexts() {
        return log.texts;
    }

    /** Returns the stored signature of {@code event}, or a new one if this server has its origin's key, or null. */
    public byte @Nullable [] findSignature(StoredEvent event) {
        byte[] signature = event.getSignature();
        return signature != null ? signature : registry.signOwnEvent(this, event);
    }

    void retainEvent(int position) {
        log.retainRow(position);
    }

    SizedCache<int[]> getPastCache() {
        return registry.caches.pasts();
    }

    public Chains getChains() {
        return chains;
    }

    public Origin getOrigin(StoredEvent event) {
        return chains.getBranch(event.getBranchIndex()).origin;
    }

    /** Returns the IDs of the events that no event cites, ascending. */
    public List<EventId> getTipIds() {
        return chains.getTips().stream().map(Branch::getHeadId).sorted().toList();
    }

    /** Returns the SHA-256 of the concatenated {@link #getTipIds()}, which commit to every stored event. */
    public byte[] computeEventsDigest() {
        ByteWriter tips = new ByteWriter();
        getTipIds().forEach(tip -> tip.write(tips));
        return Sha256.hash(tips.toByteArray());
    }

    /** Rebuilds the hashed form of a stored event, with the ID computed anew. */
    public Event rebuildEvent(StoredEvent event) {
        return rebuildEvent(event, event.getBody());
    }

    /** Returns whether the ID of {@code event}, which is no state event, covers {@code content}. */
    public boolean isContentOf(StoredEvent event, byte[] content) {
        return rebuildEvent(event, new EventBody(event.getSender(), event.getType(), null, content))
                .id()
                .equals(event.getId());
    }

    private Event rebuildEvent(StoredEvent event, EventBody body) {
        EventId[] cited = Arrays.stream(event.getParentPositions())
                .mapToObj(position -> getEvent(position).getId())
                .toArray(EventId[]::new);
        ServerKey origin = getOrigin(event).getCertificate().key();
        return createEvent(event.getFormat(), origin, event.getSequence(), cited, event.getTimestamp(), body);
    }

    /** Creates an event of this room. If {@code sequence} is above 1, the first of {@code cited} is {@code previous}. */
    Event createEvent(int format, ServerKey origin, int sequence, EventId[] cited, long timestamp, EventBody body) {
        int firstParent = sequence > 1 ? 1 : 0;
        return registry.codec.createEvent(
                format,
                cited.length == 0 ? EventId.ZERO : id.createEventId(),
                origin,
                sequence,
                firstParent == 1 ? cited[0] : EventId.ZERO,
                Arrays.copyOfRange(cited, firstParent, cited.length),
                timestamp,
                body);
    }

    /** Returns the state frontier of all stored events. Frontier IDs are stable across restarts. */
    public int getCurrentFrontier() {
        return currentFrontier;
    }

    /** Returns whether an import since the start had events that this server wrote and lost. */
    public boolean hasRecoveredOwnEvents() {
        return hasRecoveredOwnEvents;
    }

    void markOwnEventsRecovered() {
        hasRecoveredOwnEvents = true;
    }

    public RoomState getState(int frontier) {
        return stateGraph.getState(frontier);
    }

    /** Returns the resolved state of all stored events. Resolution happens on the first call after a change. */
    public RoomState getCurrentState() {
        return stateGraph.getState(currentFrontier);
    }

    public PendingRestrictions getRestrictions() {
        return registry.getRestrictions(id);
    }

    /** See {@link PendingRestrictions#excludesServer}. */
    public boolean isWithheldFrom(String serverName) {
        return getRestrictions().excludesServer(this, serverName);
    }

    public RoomServers getServers() {
        return servers;
    }

    /** Returns the running count of state resolution work, in units of about a microsecond. */
    public long getWorkCount() {
        return stateGraph.getWorkCount();
    }

    void setPendingImport(@Nullable PackImport packImport) {
        pendingImport = packImport;
    }

    @Nullable
    PackImport getPendingImport() {
        return pendingImport;
    }

    /** Frees the room for another writer. Writers avoid this by waiting for the import, which must otherwise start over. */
    void abortPendingImport() {
        if (pendingImport != null) {
            pendingImport.abortImport();
        }
    }

    public StateGraph getStateGraph() {
        return stateGraph;
    }

    /** Appends rows whose own signatures cover all of them. */
    LogRange appendRows(List<NewRow> rows) {
        if (isDeleted) {
            throw new IllegalStateException("cannot append to the deleted copy of room " + id);
        }
        int startPosition = getLength();
        if (startPosition == 0) {
            store.put(Table.ROOMS.createKey(number), id.createEventId().toBytes());
        }
        LogRange.Builder range = new LogRange.Builder(startPosition);
        boolean[] superseded = findSupersededRows(rows, startPosition);
        for (int index = 0; index < superseded.length; index++) {
            NewRow row = rows.get(index);
            Branch branch = appendRow(row, superseded.length, index + 1 == superseded.length, superseded[index]);
            range.addRow(branch.index, row.entry().sequence());
        }
        if (startPosition == 0 || structuredEndPosition > startPosition) {
            store.put(
                    Table.STRUCTURED_ENDS.createKey(number),
                    new ByteWriter().writeInt(structuredEndPosition).toByteArray());
        }
        updateCurrentFrontier();
        registry.notifyAppended(this, startPosition, rows);
        return range.build();
    }

    /** Marks each row that is the {@code previous} of a later one, with no checkpoint of the chains between them. */
    private static boolean[] findSupersededRows(List<NewRow> rows, int startPosition) {
        boolean[] superseded = new boolean[rows.size()];
        for (int index = 1; index < superseded.length; index++) {
            NewRow row = rows.get(index);
            int previousPosition =
                    row.entry().sequence() > 1 ? row.positions()[row.entry().references()[0]] : -1;
            if (previousPosition >= startPosition
                    && (previousPosition ^ (startPosition + index)) < IdIndex.GENERATION_SIZE) {
                superseded[previousPosition - startPosition] = true;
            }
        }
        return superseded;
    }

    private Branch appendRow(NewRow row, int appendedCount, boolean cutPoint, boolean superseded) {
        int position = getLength();
        int[] parentPositions = registry.caches.rowWriter().listParentPositions(row);
        Branch branch = chains.assignBranch(row, parentPositions, position, appendedCount, log);
        PackedBody body = row.entry().packedBody();
        log.appendRow(row, parentPositions, branch, cutPoint);
        chains.extendBranch(branch, row.entry().sequence(), parentPositions, position);
        if (!superseded) {
            chains.publishHead(branch, row.ids().getId(row.reference()));
        }
        idIndex.addEvent(row.ids().getLeadingWord(row.reference()), position);
        if (!row.flat() && !body.isState() && !body.isMerge()) {
            structuredEndPosition = position + 1;
        }
        if ((getLength() & (IdIndex.GENERATION_SIZE - 1)) == 0) {
            chains.storeCheckpoint();
        }
        return branch;
    }

    int mergeFrontiersAfter(int[] positions) {
        int[] frontiers = new int[positions.length];
        Arrays.setAll(frontiers, i -> getEvent(positions[i]).getFrontierAfter());
        return positions.length == 0
                ? StateGraph.EMPTY_FRONTIER
                : stateGraph.getFrontierBefore(
                        stateGraph.mergeFrontiers(frontiers, frontiers.length), Event.CURRENT_FORMAT);
    }

    private void updateCurrentFrontier() {
        int[] tipPositions = new int[chains.getTips().size()];
        int count = 0;
        for (Branch tip : chains.getTips()) {
            tipPositions[count++] = tip.getHeadPosition();
        }
        currentFrontier = mergeFrontiersAfter(tipPositions);
        // The uncommitted state is that of the pending import. A message that precedes it adds none.
        if (pendingImport == null) {
            stateGraph.commit();
        }
    }
}

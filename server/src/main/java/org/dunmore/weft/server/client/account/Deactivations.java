package org.dunmore.weft.server.client.account;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The deactivations of one account, and the rule for which memberships they end. Each has a random ID, which the user's
 * later joins list. That orders a join and a deactivation without a clock, whichever of them a data loss has removed.
 *
 * @param ids the IDs of the latest deactivations, oldest first
 * @param endedEventIds the ended member events that cannot list an ID: invites, and joins that may be erased
 * @param keptEventIds the member events that lack the last ID only because the data that they were written on had lost it
 * @param lossCutoffMillis the time of the last deactivation or reactivation on data that may have lacked events, or of
 *     a loss in an earlier run, or 0. It ends the earlier invites and erased joins, which no reactivation could record
 * @param isActive whether a reactivation has followed the last deactivation
 * @param isUnconfirmed whether a lost reactivation may have followed it
 */
record Deactivations(
        List<String> ids,
        Set<String> endedEventIds,
        Set<String> keptEventIds,
        long lossCutoffMillis,
        boolean isActive,
        boolean isUnconfirmed) {
    static final String DEACTIVATED = "deactivated";
    static final String UNCONFIRMED = "unconfirmed";

    private static final String IDS = "deactivation_ids";
    private static final String ENDED_EVENT_IDS = "ended_event_ids";
    private static final String KEPT_EVENT_IDS = "kept_event_ids";
    private static final String LOSS_CUTOFF_MILLIS = "loss_cutoff_ts";
    private static final String CONTENT_KEY = "org.dunmore.weft.deactivations";

    /** Stands for a deactivation of data format 5 or earlier. A join after its reactivation may list no ID. */
    private static final String LEGACY_ID = "0";

    private static final int ID_BYTES = 6;
    private static final int MAX_ID_COUNT = 64;
    private static final int MAX_EVENT_COUNT = 4096;

    /** Returns null if {@code account} is null or records no deactivation. */
    static @Nullable Deactivations readFrom(@Nullable ObjectNode account) {
        if (account == null || !(account.has(IDS) || account.has(DEACTIVATED))) {
            return null;
        }
        return new Deactivations(
                account.has(IDS) ? readStrings(account.get(IDS)) : List.of(LEGACY_ID),
                new LinkedHashSet<>(readStrings(account.path(ENDED_EVENT_IDS))),
                new LinkedHashSet<>(readStrings(account.path(KEPT_EVENT_IDS))),
                account.path(LOSS_CUTOFF_MILLIS).longValue(0),
                !account.has(DEACTIVATED),
                account.has(UNCONFIRMED));
    }

    /** Returns whether data format 6 or later has recorded a deactivation or a reactivation in {@code account}. */
    static boolean hasIds(ObjectNode account) {
        return account.has(IDS);
    }

    static Deactivations appendDeactivation(@Nullable Deactivations earlier) {
        return new Deactivations(
                appendValues(
                        earlier == null ? List.of() : earlier.ids,
                        Stream.of(Secrets.createToken(ID_BYTES)),
                        MAX_ID_COUNT),
                earlier == null ? Set.of() : earlier.endedEventIds,
                Set.of(),
                earlier == null ? 0 : earlier.lossCutoffMillis,
                false,
                false);
    }

    /** Returns null for a deactivation whose ended joins cannot be told from those of a lost reactivation. */
    @Nullable
    Deactivations appendReactivation() {
        return isUnconfirmed && isLegacy()
                ? null
                : new Deactivations(ids, endedEventIds, keptEventIds, lossCutoffMillis, true, false);
    }

    Deactivations appendEndedEvents(Collection<EventId> eventIds) {
        return new Deactivations(
                ids, appendEventIds(endedEventIds, eventIds), keptEventIds, lossCutoffMillis, isActive, isUnconfirmed);
    }

    Deactivations appendKeptEvents(Collection<EventId> eventIds) {
        return new Deactivations(
                ids, endedEventIds, appendEventIds(keptEventIds, eventIds), lossCutoffMillis, isActive, isUnconfirmed);
    }

    Deactivations replaceLossCutoff(long millis) {
        return new Deactivations(ids, endedEventIds, keptEventIds, millis, isActive, isUnconfirmed);
    }

    /**
     * Merges the records of a backup and of replaced data that has diverged from it. The result is active only if the backup
     * has every ID and is active. It is confirmed only if the replaced data confirms a deactivation that no reactivation of
     * the backup can have followed. Otherwise the operator decides, and the memberships that either record permits stay.
     *
     * @param isRecreated whether the backup's account was created after the last deactivation of {@code replaced}
     */
    static Deactivations mergeDiverged(@Nullable Deactivations backup, Deactivations replaced, boolean isRecreated) {
        if (backup == null) {
            return replaced.merge(replaced, false, isRecreated || !replaced.isConfirmed());
        }
        if (backup.includesIds(replaced) && backup.followsDeactivation(replaced)) {
            return backup.merge(replaced, backup.isActive, backup.isUnconfirmed);
        }
        boolean isReplacedLater = replaced.followsDeactivation(backup);
        boolean isConfirmed = replaced.isConfirmed() && (isReplacedLater || !backup.isActive);
        return isReplacedLater || isConfirmed
                ? replaced.merge(backup, false, !isConfirmed)
                : backup.merge(replaced, false, true);
    }

    /** Puts the IDs and events of {@code other} before this record's. Its kept events stay unless a deactivation follows. */
    private Deactivations merge(Deactivations other, boolean isActiveAfter, boolean isUnconfirmedAfter) {
        boolean keepsOtherEvents =
                ids.getLast().equals(other.ids.getLast()) || (isUnconfirmedAfter && !ids.contains(other.ids.getLast()));
        return new Deactivations(
                appendValues(other.ids.stream().filter(id -> !ids.contains(id)).toList(), ids.stream(), MAX_ID_COUNT),
                new LinkedHashSet<>(appendValues(other.endedEventIds, endedEventIds.stream(), MAX_EVENT_COUNT)),
                new LinkedHashSet<>(appendValues(
                        keepsOtherEvents ? other.keptEventIds : Set.of(), keptEventIds.stream(), MAX_EVENT_COUNT)),
                Math.max(lossCutoffMillis, other.lossCutoffMillis),
                isActiveAfter,
                isUnconfirmedAfter);
    }

    boolean includesIds(Deactivations other) {
        return ids.containsAll(other.ids);
    }

    ObjectNode writeTo(ObjectNode account) {
        ids.forEach(account.putArray(IDS)::add);
        endedEventIds.forEach(account.putArray(ENDED_EVENT_IDS)::add);
        keptEventIds.forEach(account.putArray(KEPT_EVENT_IDS)::add);
        account.put(LOSS_CUTOFF_MILLIS, lossCutoffMillis);
        if (!isActive) {
            account.put(DEACTIVATED, true);
        }
        return isUnconfirmed ? account.put(UNCONFIRMED, true) : account;
    }

    /** Lists the IDs in the {@code content} of the user's own member event. */
    void addIdsTo(ObjectNode content) {
        ids.forEach(content.putArray(CONTENT_KEY)::add);
    }

    boolean isConfirmed() {
        return !isActive && !isUnconfirmed;
    }

    /** Returns whether the last deactivation ends the join, invite or knock with these properties. */
    boolean endsMembership(EventId eventId, EventBody body, long timestamp) {
        if (endedEventIds.contains(eventId.toString())) {
            return true;
        }
        return !keptEventIds.contains(eventId.toString())
                && (isOrderKnown(body) ? !isListedIn(body) : (isConfirmed() || timestamp < lossCutoffMillis));
    }

    boolean continuesKeptJoin(StateEvent member) {
        return !keptEventIds.isEmpty()
                && Stream.iterate(
                                member,
                                event -> event != null && event.getMembership() == Membership.JOIN,
                                StateEvent::getReplacedEvent)
                        .map(event -> event.getId().toString())
                        .takeWhile(eventId -> !endedEventIds.contains(eventId))
                        .anyMatch(keptEventIds::contains);
    }

    /** Returns whether {@code body} shows if it precedes or follows the last deactivation. */
    boolean isOrderKnown(EventBody body) {
        return body.sender().equals(body.stateKey())
                && body.erasure() == null
                && (isActive || !isLegacy() || isListedIn(body));
    }

    boolean isListedIn(EventBody body) {
        return readStrings(Contents.parseContent(body).path(CONTENT_KEY)).contains(ids.getLast());
    }

    /** Returns whether this record has the last deactivation of {@code other}, and a change that followed it. */
    private boolean followsDeactivation(Deactivations other) {
        return ids.contains(other.ids.getLast()) && (isActive || !ids.getLast().equals(other.ids.getLast()));
    }

    private boolean isLegacy() {
        return ids.getLast().equals(LEGACY_ID);
    }

    private static List<String> readStrings(JsonNode array) {
        return array.valueStream().map(value -> value.stringValue("")).toList();
    }

    private static Set<String> appendEventIds(Set<String> values, Collection<EventId> eventIds) {
        return new LinkedHashSet<>(appendValues(values, eventIds.stream().map(EventId::toString), MAX_EVENT_COUNT));
    }

    private static List<String> appendValues(Collection<String> values, Stream<String> newValues, int maxCount) {
        List<String> allValues =
                Stream.concat(values.stream(), newValues).distinct().toList();
        return allValues.subList(Math.max(0, allValues.size() - maxCount), allValues.size());
    }
}

package org.dunmore.weft.server.client.upgrade;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.RedactionCancellations;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.room.Memberships;
import org.jspecify.annotations.Nullable;

/** Copies the state before a tombstone to {@code successor}, in the upgrader's name. It skips the keys that {@code successor} has had, so it can resume. */
final class SnapshotCopier {
    /** The replacement is created with its levels. Pins name events that it lacks. */
    private static final Set<String> EXCLUDED_TYPES = Set.of(
            EventTypes.CREATE,
            EventTypes.POWER_LEVELS,
            EventTypes.THIRD_PARTY_INVITE,
            EventTypes.REDACTION,
            "m.room.pinned_events",
            UpgradeRecords.SEAL_RECEIPT_TYPE,
            UpgradeRecords.RECEIPT_TYPE,
            UpgradeRecords.EXCLUSION_TYPE,
            RedactionCancellations.EVENT_TYPE,
            UpgradeLinks.TOMBSTONE_TYPE,
            UpgradeLinks.SUBSTITUTE_TYPE);

    private final UpgradeServices services;
    private final ServerContext context;
    private final UpgradeLinks links;
    private final Room room;
    private final Room successor;
    private final String upgraderId;
    private boolean awaitsFiles;

    SnapshotCopier(UpgradeServices services, UpgradeLinks links, Room room, Room successor, String upgraderId) {
        this.services = services;
        this.links = links;
        this.room = room;
        this.successor = successor;
        this.upgraderId = upgraderId;
        context = services.context();
    }

    static boolean isCopiedByKey(StateWrite write) {
        return !EXCLUDED_TYPES.contains(write.event().getType()) && !write.isAutomaticSeal();
    }

    /** Completes with false if a copy omits a file whose citation this server has yet to verify. */
    CompletableFuture<Boolean> copyState() {
        return copyEvents(
                room.getState(links.getSnapshotFrontier(room, successor)).listEvents(_ -> true));
    }

    /** Like {@link #copyState}, for another state of the old room. */
    CompletableFuture<Boolean> copyEvents(List<StateEvent> stateEvents) {
        // The join rule and the members follow the bans and the history visibility.
        List<StateEvent> events = stateEvents.stream()
                .sorted(Comparator.comparingInt(event -> Memberships.isPresent(event.getMembership())
                        ? 2
                        : event.getType().equals(EventTypes.JOIN_RULES) ? 1 : 0))
                .toList();
        return SlicedLoop.runSteps(
                        context,
                        events,
                        event -> services.rooms().prepareRoom(successor.getId()).thenRun(() -> copyEvent(event)))
                .thenApply(_ -> !awaitsFiles);
    }

    /** Returns the write that the replacement gets for the key of the snapshot's {@code event}, or null. */
    private @Nullable StateWrite findOriginal(StateEvent event) {
        StateWrite write = new StateWrite(room, event);
        return switch (event.getMembership()) {
            case JOIN -> new StateWrite(room, StateWrite.findAdmission(event));
            case INVITE -> Declines.isDeclined(context.store(), event) ? null : write;
            case BAN -> write;
            case LEAVE, KNOCK -> null;
            case NONE -> isCopiedByKey(write) ? write : null;
        };
    }

    private void copyEvent(StateEvent event) {
        StateWrite original = findOriginal(event);
        if (original == null) {
            return;
        }
        StateEvent current = successor.getCurrentState().get(event.getType(), event.getStateKey());
        CopyMark currentMark = current == null ? null : CopyMark.findMark(successor, current);
        int formerOmissionCount =
                currentMark != null && currentMark.namesWrite(original) ? currentMark.getOmissionCount() : 0;
        boolean isMember = event.getType().equals(EventTypes.MEMBER);
        if (current != null && (formerOmissionCount == 0 || isMember || links.isRedacted(successor, current))) {
            return;
        }
        CopyContent content =
                CopyContent.createContent(context, links, original, event.getMembership() == Membership.JOIN);
        if (!isMember && !content.unverifiedFileIds().isEmpty()) {
            awaitsFiles = true;
            context.gateway().fetchCitedFiles(room, event.getPosition(), content.unverifiedFileIds(), upgraderId);
        }
        CopyMark mark = CopyMark.createMark(original, successor)
                .setOmissionCount(content.unverifiedFileIds().size());
        if (event.getMembership() == Membership.INVITE) {
            mark.setPendingInvite();
        }
        // A second seal would reveal what the first hides.
        if (current == null || (mark.getOmissionCount() < formerOmissionCount && !original.isBanOrSeal())) {
            ClientErrors.requireStorage(context);
            services.authorIfPermitted(
                    successor, upgraderId, event.getType(), event.getStateKey(), content.addMark(mark));
        }
    }
}

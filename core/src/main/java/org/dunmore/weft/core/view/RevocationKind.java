package org.dunmore.weft.core.view;

import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The revocations that the {@link RepairPolicy} repeats. Each kind maps the events of its key to a <em>value</em> for each
 * target: the power level for a demotion, and otherwise a rank of how much the event permits. A revocation is lost if the
 * current value exceeds its own.
 */
enum RevocationKind {
    BAN {
        @Override
        long getValue(Room room, @Nullable StateEvent event, String target) {
            return event != null && event.getMembership() == Membership.BAN ? DENIED : PERMITTED;
        }

        @Override
        ObjectNode createContent(
                RoomView view, StateEvent revocation, Map<String, Long> values, BiPredicate<String, Long> isExplicit) {
            return Json.MAPPER.createObjectNode().put("membership", values.containsValue(DENIED) ? "ban" : "leave");
        }
    },

    KICK {
        @Override
        long getValue(Room room, @Nullable StateEvent event, String target) {
            return RightRevocations.isJoinOrInvite(event) ? PERMITTED : DENIED;
        }

        @Override
        boolean setsValue(Room room, StateEvent event, String target) {
            return event.getMembership() == Membership.INVITE || super.setsValue(room, event, target);
        }

        @Override
        long getRequiredLevel(Room room, StateEvent grant, String target) {
            return room.getState(grant.getFrontierBefore()).getPowerLevels().getInviteLevel();
        }

        @Override
        ObjectNode createContent(
                RoomView view, StateEvent revocation, Map<String, Long> values, BiPredicate<String, Long> isExplicit) {
            return Json.MAPPER.createObjectNode().put("membership", "leave");
        }
    },

    SEAL {
        @Override
        long getValue(Room room, @Nullable StateEvent event, String target) {
            if (event == null || !Seals.isInForce(room, event)) {
                return PERMITTED;
            }
            return Seals.findIgnoredEvent(room, event) == null ? DENIED : PARTLY_DENIED;
        }

        @Override
        boolean setsValue(Room room, StateEvent event, String target) {
            return !AutomaticSeals.isAutomatic(room, event);
        }

        @Override
        ObjectNode createContent(
                RoomView view, StateEvent revocation, Map<String, Long> values, BiPredicate<String, Long> isExplicit) {
            ObjectNode content = Json.MAPPER.createObjectNode().put(Seals.SEALED, !values.containsValue(PERMITTED));
            StateEvent ignoredEvent = Seals.findIgnoredEvent(view.getRoom(), revocation);
            return ignoredEvent != null && values.containsValue(PARTLY_DENIED)
                    ? content.put(Seals.IGNORED_EVENT, ignoredEvent.getId().toString())
                    : content;
        }

        @Override
        boolean lowersValue(Room room, StateEvent event, String target) {
            return Seals.isInForce(room, event);
        }

        @Override
        boolean canWriteValue(Room room, StateEvent revocation, long value) {
            return value != PARTLY_DENIED || Seals.findIgnoredEvent(room, revocation) != null;
        }
    },

    DEMOTION {
        @Override
        long getValue(Room room, @Nullable StateEvent event, String target) {
            return room.getStateGraph().getPowerLevels(event).getUserLevel(target);
        }

        @Override
        List<String> listTargets(Room room, StateEvent event) {
            return room.getStateGraph().getPowerLevels(event).listChangedUsers().stream()
                    .filter(userId -> !userId.equals(event.getSender()))
                    .toList();
        }

        @Override
        boolean setsValue(Room room, StateEvent event, String target) {
            return !event.getSender().equals(target) && super.setsValue(room, event, target);
        }

        @Override
        boolean followsDefault(Room room, @Nullable StateEvent event, String target) {
            return !room.getStateGraph().getPowerLevels(event).listsUser(target);
        }

        @Override
        boolean changesDefault(Room room, StateEvent event) {
            return room.getStateGraph().getPowerLevels(event).getDefaultUserLevel()
                    != room.getStateGraph()
                            .getPowerLevels(event.getReplacedEvent())
                            .getDefaultUserLevel();
        }

        @Override
        boolean lowersAnyValue(Room room, StateEvent event) {
            return changesDefault(room, event)
                    || lowersValue(room, event, event.getSender())
                    || super.lowersAnyValue(room, event);
        }

        @Override
        long getRequiredLevel(Room room, StateEvent grant, String target) {
            PowerLevels levels = room.getStateGraph().getPowerLevels(grant.getReplacedEvent());
            return Math.max(getValue(room, grant, target), levels.getRequiredLevel(EventTypes.POWER_LEVELS, true));
        }

        @Override
        boolean hasLevel(RoomState state, StateEvent event, String target, long value) {
            return permitsAtLevel(state, event, state.getPowerLevels().getUserLevel(event.getSender()), target, value);
        }

        @Override
        boolean permitsAtLevel(RoomState state, StateEvent revocation, long senderLevel, String target, long value) {
            PowerLevels levels = state.getPowerLevels();
            return senderLevel >= Math.max(value, levels.getRequiredLevel(EventTypes.POWER_LEVELS, true))
                    && senderLevel > levels.getUserLevel(target);
        }

        @Override
        ObjectNode createContent(
                RoomView view, StateEvent revocation, Map<String, Long> values, BiPredicate<String, Long> isExplicit) {
            StateEvent current = view.getRoom().getCurrentState().get(EventTypes.POWER_LEVELS, "");
            ShownEvent shown =
                    view.showContent((current == null ? revocation : current).getPosition(), view.createDependencies());
            EventBody body =
                    shown.redaction() == null ? shown.body() : shown.body().eraseContent(null);
            ObjectNode content = Json.MAPPER.createObjectNode();
            content.putObject("users");
            content.setAll(Contents.parseContent(body));
            ObjectNode users = content.withObjectProperty("users");
            long defaultLevel =
                    view.getRoom().getCurrentState().getPowerLevels().getDefaultUserLevel();
            values.forEach((target, level) -> {
                if (level == defaultLevel && !isExplicit.test(target, level)) {
                    users.remove(target);
                } else {
                    users.put(target, level);
                }
            });
            return content;
        }
    };

    private static final long DENIED = 0;
    private static final long PARTLY_DENIED = 1;
    private static final long PERMITTED = 2;

    /** Returns the kind of revocation that {@code event} may be, without reading its content. */
    static @Nullable RevocationKind findKind(StateEvent event) {
        if (!event.isPowerEvent()) {
            return null;
        }
        return switch (event.getType()) {
            case EventTypes.SEAL -> SEAL;
            case EventTypes.POWER_LEVELS -> DEMOTION;
            case EventTypes.MEMBER -> {
                if (event.getMembership() == Membership.BAN) {
                    yield BAN;
                }
                yield RightRevocations.isJoinOrInvite(event.getReplacedEvent()) ? KICK : null;
            }
            default -> null;
        };
    }

    /** Returns the value of {@code target} in a state that has {@code event}, or no event, at this kind's key. */
    abstract long getValue(Room room, @Nullable StateEvent event, String target);

    /**
     * Returns content that sets {@code values}, by target. It omits a reason, whose copy would survive an erasure.
     *
     * @param isExplicit whether a target keeps an entry with a value that equals {@code users_default}
     */
    abstract ObjectNode createContent(
            RoomView view, StateEvent revocation, Map<String, Long> values, BiPredicate<String, Long> isExplicit);

    /** Returns the targets whose values {@code event} may set. */
    List<String> listTargets(Room room, StateEvent event) {
        return List.of(event.getStateKey());
    }

    /** Returns whether a user chose the value of {@code target} in {@code event}, and did not merely carry it over. */
    boolean setsValue(Room room, StateEvent event, String target) {
        return getValue(room, event, target) != getValue(room, event.getReplacedEvent(), target);
    }

    /** Returns whether {@code event} is a revocation of {@code target}. A repeated ban or seal is one too. */
    boolean revokesTarget(Room room, StateEvent event, String target) {
        long valueBefore = this == DEMOTION ? getValue(room, event.getReplacedEvent(), target) : PERMITTED;
        return getValue(room, event, target) < valueBefore && (this != SEAL || setsValue(room, event, target));
    }

    /** Unlike {@link #revokesTarget}, this includes an automatic seal. */
    boolean lowersValue(Room room, StateEvent event, String target) {
        return revokesTarget(room, event, target);
    }

    /** Returns whether {@link #lowersValue} may hold for some user, also one that {@link #listTargets} omits. */
    boolean lowersAnyValue(Room room, StateEvent event) {
        return listTargets(room, event).stream().anyMatch(target -> lowersValue(room, event, target));
    }

    /** Returns whether the value of {@code target} in {@code event} is that of {@code users_default}. */
    boolean followsDefault(Room room, @Nullable StateEvent event, String target) {
        return false;
    }

    /** Returns whether {@code event} changes {@code users_default}. */
    boolean changesDefault(Room room, StateEvent event) {
        return false;
    }

    /** Returns the value that {@code event} means now: without an entry, the target has the current default level. */
    final long getIntendedValue(Room room, @Nullable StateEvent event, String target) {
        return followsDefault(room, event, target)
                ? room.getCurrentState().getPowerLevels().getDefaultUserLevel()
                : getValue(room, event, target);
    }

    /** Returns the power level that the sender of {@code grant} needed for it. */
    long getRequiredLevel(Room room, StateEvent grant, String target) {
        return room.getState(grant.getFrontierBefore()).getPowerLevels().getBanLevel();
    }

    /** Returns whether the sender of {@code event} has the power level, in {@code state}, to set {@code value}. */
    boolean hasLevel(RoomState state, StateEvent event, String target, long value) {
        return state.permitsIfJoined(event);
    }

    /** Like {@link #hasLevel}, if the sender of {@code revocation} had {@code senderLevel} in {@code state}. */
    boolean permitsAtLevel(RoomState state, StateEvent revocation, long senderLevel, String target, long value) {
        return state.permitsAtLevel(revocation, senderLevel);
    }

    boolean canWriteValue(Room room, StateEvent revocation, long value) {
        return true;
    }
}

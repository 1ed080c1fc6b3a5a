package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.RegisterChange.ADMIN;
import static org.dunmore.weft.core.state.RegisterChange.BYSTANDER;
import static org.dunmore.weft.core.state.RegisterChange.CREATOR;
import static org.dunmore.weft.core.state.RegisterChange.DEPUTY;
import static org.dunmore.weft.core.state.RegisterChange.MEMBER;
import static org.dunmore.weft.core.state.RegisterChange.MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.PEER;
import static org.dunmore.weft.core.state.RegisterChange.SECOND_MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.USERS_DEFAULT;
import static org.dunmore.weft.core.state.RegisterChange.banUser;
import static org.dunmore.weft.core.state.RegisterChange.inviteUser;
import static org.dunmore.weft.core.state.RegisterChange.joinRoom;
import static org.dunmore.weft.core.state.RegisterChange.kickUser;
import static org.dunmore.weft.core.state.RegisterChange.leaveRoom;
import static org.dunmore.weft.core.state.RegisterChange.setJoinRule;
import static org.dunmore.weft.core.state.RegisterChange.setLevel;
import static org.dunmore.weft.core.state.RegisterChange.setSeal;
import static org.dunmore.weft.core.state.RegisterChange.setTopic;
import static org.dunmore.weft.core.state.RegisterChange.unbanUser;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.state.ModerationOracle.Outcome;
import org.dunmore.weft.core.state.RegisterHistory.Node;

/**
 * Gives each small honest history to {@link ModerationOracle}. An event can follow any earlier ones, which covers any number of sides
 * and all partial heals. It follows its sender's previous event, as on an honest server.
 */
final class HistoryEnumeration {
    private static final int MAX_EXAMPLES = 3;

    final Map<Outcome, Long> counts = new EnumMap<>(Outcome.class);

    /** For each fault, some histories that show it. */
    final Map<Outcome, List<String>> examples = new EnumMap<>(Outcome.class);

    long historyCount;

    private final RegisterHistory history;
    private final List<List<RegisterChange>> events;
    private final int maxLength;
    private final int firstIndex;

    /** An event: the indexes of its ancestors, and its index in the alphabet. */
    private record Step(BitSet past, int symbol) {}

    /** The events of which histories consist. The initial levels are 100, 75 and 50 for ADMIN, DEPUTY and MODERATOR. */
    enum Alphabet {
        LEVELS,
        DEFAULTS,
        THRESHOLDS,
        MEMBERSHIPS,
        ALL;

        List<List<RegisterChange>> listEvents() {
            return switch (this) {
                case LEVELS ->
                    createEvents(
                            setLevel(CREATOR, DEPUTY, 50),
                            setLevel(CREATOR, DEPUTY, 100),
                            setLevel(CREATOR, ADMIN, 50),
                            setLevel(CREATOR, MODERATOR, 0),
                            setLevel(CREATOR, MEMBER, 75),
                            banUser(CREATOR, ADMIN),
                            setLevel(ADMIN, DEPUTY, 0),
                            setLevel(ADMIN, DEPUTY, null),
                            setLevel(ADMIN, MEMBER, 50),
                            setLevel(PEER, DEPUTY, 0),
                            setLevel(PEER, MEMBER, 50),
                            setLevel(PEER, MEMBER, 100),
                            setLevel(DEPUTY, DEPUTY, 10),
                            kickUser(DEPUTY, MODERATOR),
                            banUser(MODERATOR, DEPUTY),
                            setLevel(MODERATOR, MEMBER, 10),
                            kickUser(MODERATOR, MEMBER),
                            setSeal(MODERATOR, "user:" + DEPUTY, true),
                            banUser(MEMBER, BYSTANDER));
                case DEFAULTS ->
                    Stream.concat(
                                    createEvents(
                                            setLevel(CREATOR, USERS_DEFAULT, 75),
                                            setLevel(CREATOR, USERS_DEFAULT, 0),
                                            setLevel(CREATOR, MEMBER, null),
                                            kickUser(CREATOR, ADMIN),
                                            setLevel(ADMIN, USERS_DEFAULT, 50),
                                            setLevel(ADMIN, MEMBER, 0),
                                            setLevel(ADMIN, MEMBER, 50),
                                            setLevel(ADMIN, MODERATOR, null),
                                            banUser(DEPUTY, MEMBER),
                                            setLevel(DEPUTY, MEMBER, null),
                                            setLevel(MODERATOR, MEMBER, 10),
                                            banUser(MODERATOR, MEMBER),
                                            setTopic(MEMBER))
                                            .stream(),
                                    Stream.of(
                                            List.of(setLevel(ADMIN, USERS_DEFAULT, 50), setLevel(ADMIN, MEMBER, 0)),
                                            List.of(setLevel(PEER, USERS_DEFAULT, 0), setLevel(PEER, MEMBER, 50)),
                                            List.of(
                                                    setLevel(PEER, USERS_DEFAULT, 50),
                                                    setLevel(PEER, MODERATOR, null))))
                            .toList();
                case THRESHOLDS ->
                    Stream.concat(
                                    createEvents(
                                            setLevel(CREATOR, "ban", 75),
                                            setLevel(CREATOR, "state_default", 100),
                                            banUser(CREATOR, ADMIN),
                                            setLevel(ADMIN, "ban", 10),
                                            setLevel(ADMIN, "redact", 0),
                                            setLevel(ADMIN, "events_default", 50),
                                            setLevel(PEER, "redact", 0),
                                            setLevel(PEER, "ban", 10),
                                            setLevel(PEER, MODERATOR, 10),
                                            setLevel(DEPUTY, "redact", 75),
                                            setTopic(DEPUTY),
                                            setLevel(MODERATOR, "events/m.room.topic", 50),
                                            banUser(MODERATOR, MEMBER),
                                            setSeal(MODERATOR, "user:" + MEMBER, true),
                                            setSeal(DEPUTY, "user:" + MEMBER, false))
                                            .stream(),
                                    Stream.of(
                                            List.of(
                                                    setLevel(CREATOR, "events_default", 50),
                                                    setLevel(CREATOR, "events/m.room.redaction", 0)),
                                            List.of(
                                                    setLevel(ADMIN, "state_default", 100),
                                                    setLevel(ADMIN, "events/m.room.topic", 50))))
                            .toList();
                case MEMBERSHIPS ->
                    createEvents(
                            banUser(CREATOR, ADMIN),
                            setJoinRule(CREATOR, "invite"),
                            setLevel(CREATOR, MEMBER, 75),
                            setJoinRule(ADMIN, "public"),
                            unbanUser(ADMIN, MEMBER),
                            inviteUser(ADMIN, MEMBER),
                            kickUser(ADMIN, MEMBER),
                            setJoinRule(DEPUTY, "public"),
                            unbanUser(DEPUTY, MEMBER),
                            inviteUser(DEPUTY, MEMBER),
                            kickUser(DEPUTY, MODERATOR),
                            banUser(MODERATOR, MEMBER),
                            setJoinRule(MODERATOR, "invite"),
                            leaveRoom(MODERATOR),
                            joinRoom(MODERATOR),
                            joinRoom(MEMBER),
                            leaveRoom(MEMBER),
                            inviteUser(MEMBER, SECOND_MODERATOR),
                            joinRoom(SECOND_MODERATOR));
                case ALL ->
                    Stream.of(LEVELS, DEFAULTS, THRESHOLDS, MEMBERSHIPS)
                            .flatMap(alphabet -> alphabet.listEvents().stream())
                            .distinct()
                            .toList();
            };
        }

        private static List<List<RegisterChange>> createEvents(RegisterChange... changes) {
            return Stream.of(changes).map(List::of).toList();
        }
    }

    /** The changes before the split, in a public room that all users but SECOND_MODERATOR have joined. */
    enum Start {
        PUBLIC,
        RAISED_DEFAULT,
        CLOSED,
        BANNED;

        RegisterChange[] listChanges() {
            return switch (this) {
                case PUBLIC -> new RegisterChange[0];
                case RAISED_DEFAULT ->
                    new RegisterChange[] {setLevel(CREATOR, BYSTANDER, 0), setLevel(CREATOR, USERS_DEFAULT, 50)};
                case CLOSED -> new RegisterChange[] {setJoinRule(CREATOR, "invite"), leaveRoom(MEMBER)};
                case BANNED -> new RegisterChange[] {banUser(CREATOR, MEMBER)};
            };
        }
    }

    /** {@code seed} selects the event IDs. */
    HistoryEnumeration(RoomVersion version, Alphabet alphabet, Start start, int maxLength, long seed) {
        this.maxLength = maxLength;
        history = new RegisterHistory(version, seed);
        history.admitUsers("public", user -> !user.equals(SECOND_MODERATOR));
        history.appendAfterAll(start.listChanges());
        firstIndex = history.nodes.size();
        events = alphabet.listEvents();
    }

    /** The arguments are a version, the greatest number of events, and runs such as {@code LEVELS:PUBLIC}, or {@code ALL:PUBLIC:1000} for a sample. */
    public static void main(String[] arguments) {
        Stream.of(arguments).skip(2).parallel().forEach(pair -> {
            String[] names = pair.split(":", -1);
            HistoryEnumeration enumeration = new HistoryEnumeration(
                    RoomVersion.valueOf(arguments[0]),
                    Alphabet.valueOf(names[0]),
                    Start.valueOf(names[1]),
                    Integer.parseInt(arguments[1]),
                    1);
            if (names.length > 2) {
                enumeration.checkSample(Integer.parseInt(names[2]));
            } else {
                enumeration.checkAllHistories();
            }
            System.out.printf(
                    "%s: %d histories, %s%n%s%n",
                    pair, enumeration.historyCount, enumeration.counts, enumeration.examples);
        });
    }

    void checkAllHistories() {
        extendHistory(List.of());
    }

    /** Checks {@code count} random histories of the greatest length, and their prefixes. */
    void checkSample(int count) {
        for (int sample = 0; sample < count; sample++) {
            history.runAndRollBack(() -> {
                while (getLength() < maxLength) {
                    List<BitSet> pasts = listPasts();
                    if (tryAppend(new Step(
                            pasts.get(history.random.nextInt(pasts.size())), history.random.nextInt(events.size())))) {
                        checkHistory();
                    }
                }
            });
        }
    }

    /** Of the orders in which two concurrent events can be appended in a row, only that of the alphabet is tried. */
    private void extendHistory(List<Step> prefix) {
        List<Step> candidates = new ArrayList<>();
        runAfterSteps(prefix, () -> {
            checkHistory();
            for (BitSet past : prefix.size() < maxLength ? listPasts() : List.<BitSet>of()) {
                int firstSymbol = past.get(history.nodes.size() - 1) ? 0 : prefix.getLast().symbol;
                IntStream.range(firstSymbol, events.size())
                        .mapToObj(symbol -> new Step(past, symbol))
                        .filter(step ->
                                isHonest(step) && history.createEvent(mergePast(past), events.get(step.symbol)) != null)
                        .forEach(candidates::add);
            }
        });
        candidates.forEach(step ->
                extendHistory(Stream.concat(prefix.stream(), Stream.of(step)).toList()));
    }

    /** Skips {@code action} if the new event IDs break a tie so that a step is rejected. */
    private void runAfterSteps(List<Step> steps, Runnable action) {
        history.runAndRollBack(() -> {
            if (steps.stream().allMatch(this::tryAppend)) {
                action.run();
            }
        });
    }

    private int getLength() {
        return history.nodes.size() - firstIndex;
    }

    /** Returns each set of events after the split that includes their ancestors. */
    private List<BitSet> listPasts() {
        BitSet shared = new BitSet();
        shared.set(0, firstIndex);
        BitSet added = new BitSet();
        added.set(firstIndex, history.nodes.size());
        return history.listClosedSets(shared, added);
    }

    private boolean tryAppend(Step step) {
        return isHonest(step)
                && history.tryAppend(mergePast(step.past), events.get(step.symbol)) != RegisterHistory.REJECTED;
    }

    private boolean isHonest(Step step) {
        String sender = events.get(step.symbol).getFirst().sender();
        return history.nodes.stream()
                .allMatch(node -> step.past.get(node.index())
                        || !node.changes().getFirst().sender().equals(sender));
    }

    private int mergePast(BitSet past) {
        return history.mergeFrontiers(past.stream()
                .skip(firstIndex - 1)
                .map(FrontierTable::getSingleton)
                .toArray());
    }

    private void checkHistory() {
        historyCount++;
        ModerationOracle oracle = new ModerationOracle(history);
        List<Outcome> outcomes = oracle.listOutcomes(firstIndex);
        outcomes.forEach(outcome -> recordOutcome(outcome, outcomes));
        for (Node parent : history.nodes.subList(firstIndex - 1, history.nodes.size())) {
            for (String sender : List.of(MODERATOR, MEMBER)) {
                Outcome outcome = oracle.explainRedaction(parent, sender);
                if (outcome != null) {
                    recordOutcome(outcome, "a redaction by " + sender + " after " + parent.index());
                }
            }
        }
    }

    private void recordOutcome(Outcome outcome, Object subject) {
        counts.merge(outcome, 1L, Long::sum);
        if (outcome.isFault()) {
            List<String> list = examples.computeIfAbsent(outcome, _ -> new ArrayList<>());
            list.add("%n%s%s".formatted(subject, history.describeEvents(firstIndex)));
            list.sort(Comparator.comparingLong(text -> text.lines().count()));
            list.subList(Math.min(MAX_EXAMPLES, list.size()), list.size()).clear();
        }
    }
}

package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares every read endpoint with the specification's rules of history visibility, on random linear histories. */
class VisibilityPropertyTest {
    private static final int STEP_COUNT = 40;
    private static final Pattern SECRET = Pattern.compile("(message|topic)#[0-9]+");
    private static final List<String> VISIBILITIES = List.of("world_readable", "shared", "invited", "joined", "joined");
    private static final List<String> MEMBERSHIPS = List.of("join", "invite", "leave", "leave", "ban");
    private static final String LEAVE_FILTER =
            URLEncoder.encode("{\"room\":{\"include_leave\":true,\"timeline\":{\"limit\":3}}}", UTF_8);

    private final ApiFixture server = new ApiFixture("a.test");
    private final User moderator = server.registerUser("moderator");
    private final User reader = server.registerUser("reader");
    private final String roomId = moderator.createRoom("{'preset':'public_chat'}");
    private final String roomPath = "/rooms/" + roomId;
    private final List<Step> steps = new ArrayList<>();
    private final Set<String> permittedSecrets = new HashSet<>();
    private State state = new State("shared", "leave", "");

    private record State(String visibility, String membership, String topic) {
        boolean permitsReading(boolean joinedLater) {
            return visibility.equals("world_readable")
                    || membership.equals("join")
                    || (visibility.equals("shared") && joinedLater)
                    || (visibility.equals("invited") && membership.equals("invite"));
        }
    }

    private record Step(String eventId, String message, State before, State after) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void noEndpointServesMoreThanTheRulesPermit(int seed) {
        Random random = new Random(seed);
        String token = reader.get("/sync").getString("next_batch");
        while (steps.size() < STEP_COUNT) {
            server.nowMillis++;
            addStep(random);
            updatePermittedSecrets();
            if (random.nextInt(3) == 0) {
                token = checkResponse("/sync?full_state=" + random.nextBoolean() + "&since=" + token)
                        .getString("next_batch");
            }
            checkResponse("/sync?filter=" + LEAVE_FILTER);
            checkResponse(roomPath + "/state");
            Reply history = checkResponse(roomPath + "/messages?dir=b&limit=100");
            if (state.membership.equals("join")) {
                assertThat(findSecrets(history))
                        .containsAll(permittedSecrets.stream()
                                .filter(secret -> secret.startsWith("message"))
                                .toList());
            }
            for (Step step : steps) {
                checkResponse(roomPath + "/event/" + step.eventId);
                checkResponse(roomPath + "/context/" + step.eventId + "?limit=" + random.nextInt(3));
            }
        }
    }

    /** Adds nothing if the authorization rules refuse the drawn event. */
    private void addStep(Random random) {
        String message = "";
        State next = state;
        Reply reply;
        switch (random.nextInt(5)) {
            case 0 -> {
                message = "message#" + steps.size();
                reply = moderator.sendText(roomId, message);
            }
            case 1 -> {
                next = new State(state.visibility, state.membership, "topic#" + steps.size());
                reply = moderator.put(roomPath + "/state/m.room.topic", "{'topic':'" + next.topic + "'}");
            }
            case 2 -> {
                next = new State(VISIBILITIES.get(random.nextInt(VISIBILITIES.size())), state.membership, state.topic);
                reply = moderator.put(
                        roomPath + "/state/m.room.history_visibility",
                        "{'history_visibility':'" + next.visibility + "'}");
            }
            default -> {
                next = new State(state.visibility, MEMBERSHIPS.get(random.nextInt(MEMBERSHIPS.size())), state.topic);
                reply = (next.membership.equals("join") ? reader : moderator)
                        .put(
                                roomPath + "/state/m.room.member/" + reader.id,
                                "{'membership':'" + next.membership + "'}");
            }
        }
        if (reply.status() == 200) {
            steps.add(new Step(reply.getString("event_id"), message, state, next));
            state = next;
        }
    }

    /** A topic is permitted if it is in the state at a readable event, or in an invite. */
    private void updatePermittedSecrets() {
        boolean joinedLater = false;
        for (Step step : steps.reversed()) {
            joinedLater |= step.after.membership.equals("join");
            if (step.before.permitsReading(joinedLater) || step.after.permitsReading(joinedLater)) {
                permittedSecrets.addAll(List.of(step.message, step.before.topic, step.after.topic));
            }
        }
        if (state.membership.equals("invite")) {
            permittedSecrets.add(state.topic);
        }
    }

    private Reply checkResponse(String path) {
        Reply reply = reader.get(path);
        assertThat(reply.status()).as(path).isIn(200, 403, 404);
        assertThat(findSecrets(reply)).as("%s after %s", path, steps).isSubsetOf(permittedSecrets);
        return reply;
    }

    private static List<String> findSecrets(Reply reply) {
        return SECRET.matcher(reply.body().toString())
                .results()
                .map(MatchResult::group)
                .toList();
    }
}

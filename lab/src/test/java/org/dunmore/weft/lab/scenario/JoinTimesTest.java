package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class JoinTimesTest {
    @Test
    void describesThePercentilesAndTheSlowestJoinOfTheLastServer() {
        List<JoinTimes> servers = IntStream.rangeClosed(1, 10)
                .mapToObj(server -> JoinTimes.summarizeJoins(
                        server,
                        server * 1_000_000L,
                        List.of(
                                new JoinTimes.Join(0, 1, 500_000, 0, ""),
                                new JoinTimes.Join(7, 3, 1_500_000, 2, "HTTP 503"))))
                .toList();
        JsonMapper mapper = JsonMapper.shared();
        JoinTimes[] gathered = mapper.readValue(mapper.writeValueAsBytes(servers), JoinTimes[].class);

        assertThat(JoinTimes.describePhase("joins", List.of(gathered)))
                .containsExactly(
                        "joins: half of the servers at 5.0 s, 90% at 9.0 s, all at 10.0 s; 20 failed requests",
                        "  server 10 at 10.0 s: 2 joins of 1.00 s on average, 2 failed requests;"
                                + " the slowest took 1.5 s, in room 7 via server 3 HTTP 503");
    }
}

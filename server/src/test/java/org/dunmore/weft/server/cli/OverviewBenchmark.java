package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.report.ListedUser;
import org.dunmore.weft.federation.report.ServerHealth;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.Database;
import org.junit.jupiter.api.Test;

/** Times the overview and the search for people on a server that stores the reports of 399 others, with 150 users each. */
class OverviewBenchmark extends FederationFixture implements TimeSource {
    private static final List<String> ALPHABETS = List.of("abcdéfghiklmnoprstu", "ابتجحدرسعفقكلمنهوي", "ለመረሰበተነከወዘየደገ");

    private final Random random = new Random(1);
    private long nowMillis;

    @Test
    void measureRequests() throws Exception {
        federation.stopServer("north");
        CertificateAuthority authority = new RootDirectory(federation.getRootDirectory()).getAuthority();
        try (Database database = new Database(
                ServerConfig.load(federation.getConfigFile("north")).dataDirectory())) {
            database.applyWrites(
                    store -> IntStream.range(1, 400).forEach(index -> addReports(authority, index, store)));
        }
        federation.startServer("north");

        measureRequest(
                "page",
                "400 servers",
                () -> fetchPath("/federation", encodeBasic(getToken())).body());
        measureRequest("command", "400 servers", () -> runOn("north", "overview"));
        measureRequest(
                "metrics",
                "camp399.example.org",
                () -> fetchPath("/metrics", "").body());
        for (String term : List.of("user149 camp399", "user", "ب")) {
            measureRequest(
                    "search for " + term,
                    "display_name",
                    () -> alice.post("/user_directory/search", Map.of("search_term", term))
                            .toString());
        }
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    private void addReports(CertificateAuthority authority, int index, KeyValueStore target) {
        SigningKey key = SigningKey.fromSeed(Sha256.hash(Integer.toString(index).getBytes(UTF_8)));
        ServerIdentity identity = new ServerIdentity(
                authority.issueCertificate("camp" + index + ".example.org", key.getPublicKey(), 1), key);
        MemoryStore store = new MemoryStore();
        Node node = new Node(
                identity,
                authority.getTrustRoot(),
                new NodeSettings(List.of(), "site" + index / 2, false, List.of()),
                store,
                this,
                random);
        node.getReports().recordHealth(new ServerHealth(index, 30_000, 10 * index, ServerHealth.Damage.NONE));
        node.getUserDirectory()
                .publishUsers(IntStream.range(0, 150)
                        .mapToObj(number -> new ListedUser("user" + number, drawWord() + " " + drawWord()))
                        .toList());
        nowMillis += 1000;
        node.poll();
        Stream.of(Table.DESCRIPTORS, Table.REPORTS).forEach(table -> store.copyPrefix(table.createKey(), target));
    }

    private String drawWord() {
        String alphabet = ALPHABETS.get(random.nextInt(ALPHABETS.size()));
        return random.ints(7, 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    private static void measureRequest(String name, String expectedText, Callable<String> request) throws Exception {
        List<Long> millis = new ArrayList<>();
        for (int run = 0; run < 5; run++) {
            long startNanos = System.nanoTime();
            String response = request.call();
            millis.add((System.nanoTime() - startNanos) / 1_000_000);
            assertThat(response).contains(expectedText);
        }
        System.out.println(name + ": " + millis + " ms");
    }
}

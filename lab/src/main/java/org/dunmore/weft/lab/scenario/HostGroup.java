package org.dunmore.weft.lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.dunmore.weft.lab.load.RunClock;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** This runner's barriers with the other runners. With one host, every barrier passes at once. */
final class HostGroup implements AutoCloseable {
    private static final long CONNECT_TIMEOUT_MICROS = 300_000_000;
    private static final Duration CLOCK_TIMEOUT = Duration.ofSeconds(10);

    /** Exceeds any step that one host can finish long before another, such as a fill. */
    private static final Duration BARRIER_TIMEOUT = Duration.ofHours(1);

    /** The clock follows the sample with the shortest round trip among the last ones, to bound noise and drift. */
    private static final int CLOCK_SAMPLE_COUNT = 16;

    private record ClockSample(long roundTripMicros, long offsetMicros) {}

    private final int hostCount;
    private final int hostIndex;
    private final RunClock clock;
    private final String baseUrl;
    private final @Nullable HostCoordinator coordinator;
    private final HttpClient client = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CLOCK_TIMEOUT)
            .build();
    private final Deque<ClockSample> clockSamples = new ArrayDeque<>();
    private volatile long clockErrorMicros;
    private volatile boolean isClosed;

    HostGroup(List<String> hosts, int hostIndex, int port, RunClock clock) throws IOException {
        this.hostIndex = hostIndex;
        this.clock = clock;
        hostCount = Math.max(1, hosts.size());
        baseUrl = hostCount == 1 ? "" : "http://" + hosts.getFirst() + ":" + port + "/" + hostIndex + "/";
        coordinator = hostCount > 1 && hostIndex == 0
                ? new HostCoordinator(new InetSocketAddress(hosts.getFirst(), port), hostCount, clock)
                : null;
    }

    /** Waits for host 0, then keeps the clock synchronized until {@link #close}. */
    void connectToCoordinator() throws IOException {
        if (hostCount == 1) {
            return;
        }
        while (clockSamples.size() < CLOCK_SAMPLE_COUNT) {
            try {
                sampleClock();
            } catch (IOException exception) {
                if (clock.getLocalMicros() > CONNECT_TIMEOUT_MICROS) {
                    throw exception;
                }
                clock.sleepMillis(200);
            }
        }
        Thread.ofPlatform().daemon().name("clock").start(() -> {
            while (!isClosed) {
                clock.sleepMillis(1000);
                try {
                    sampleClock();
                } catch (IOException _) {
                    // The offset stays. If host 0 has ended, the next barrier reports it.
                }
            }
        });
    }

    private void sampleClock() throws IOException {
        long startMicros = clock.getLocalMicros();
        long remoteMicros =
                Long.parseLong(new String(sendRequest("clock", BodyPublishers.noBody(), CLOCK_TIMEOUT), UTF_8));
        long endMicros = clock.getLocalMicros();
        clockSamples.add(new ClockSample(endMicros - startMicros, remoteMicros - (startMicros + endMicros) / 2));
        if (clockSamples.size() > CLOCK_SAMPLE_COUNT) {
            clockSamples.remove();
        }
        if (hostIndex > 0) {
            ClockSample best = Collections.min(clockSamples, Comparator.comparingLong(ClockSample::roundTripMicros));
            clock.setOffsetMicros(best.offsetMicros);
            if (clockSamples.size() == CLOCK_SAMPLE_COUNT) {
                clockErrorMicros = Math.max(clockErrorMicros, best.roundTripMicros / 2);
            }
        }
    }

    boolean isFirstHost() {
        return hostIndex == 0;
    }

    /** Returns the largest bound so far on the difference between this host's run clock and host 0's. */
    long getClockErrorMicros() {
        return clockErrorMicros;
    }

    /** Waits until every host has called this method, and returns their values by host index. */
    <T> List<T> gatherValues(T value, Class<T> type) throws IOException {
        if (hostCount == 1) {
            return List.of(value);
        }
        JsonMapper mapper = JsonMapper.shared();
        byte[] compressedJson =
                sendRequest("gather", BodyPublishers.ofByteArray(mapper.writeValueAsBytes(value)), BARRIER_TIMEOUT);
        return mapper.readerForListOf(type).readValue(Zstd.decompress(compressedJson));
    }

    /** Returns the concatenation of all hosts' {@code elements}. */
    <T> List<T> gatherElements(Collection<T> elements, Class<T[]> arrayType) throws IOException {
        T[] array = arrayType.cast(Arrays.copyOf(elements.toArray(), elements.size(), arrayType));
        return gatherValues(array, arrayType).stream().flatMap(Arrays::stream).toList();
    }

    /** Waits for all hosts, and returns the time at which the last arrived. */
    long awaitBarrier() throws IOException {
        return Collections.max(gatherValues(clock.getMicros(), Long.class));
    }

    /** Makes the other hosts' barriers fail with the message of {@code failure}. */
    void reportFailure(Exception failure) {
        try {
            if (hostCount > 1) {
                sendRequest("abort", BodyPublishers.ofString(String.valueOf(failure.getMessage())), CLOCK_TIMEOUT);
            }
        } catch (IOException exception) {
            failure.addSuppressed(exception);
        }
    }

    private byte[] sendRequest(String path, BodyPublisher body, Duration timeout) throws IOException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(baseUrl + path))
                .timeout(timeout)
                .POST(body)
                .build();
        HttpResponse<byte[]> response;
        try {
            response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
        } catch (IOException exception) {
            throw new IOException("host 0 did not answer " + request.uri() + ": " + exception, exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for " + request.uri());
        }
        if (response.statusCode() != 200) {
            throw new IOException(new String(response.body(), UTF_8));
        }
        return response.body();
    }

    @Override
    public void close() {
        isClosed = true;
        client.shutdownNow();
        if (coordinator != null) {
            coordinator.close();
        }
    }
}

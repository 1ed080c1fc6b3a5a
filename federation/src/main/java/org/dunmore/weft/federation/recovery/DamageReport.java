package org.dunmore.weft.federation.recovery;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One stored finding about this server's disk, for its operator.
 *
 * @param subject a file in the data directory, or a room
 * @param detail continues a sentence that starts with {@code subject}
 */
public record DamageReport(long detectedMs, Outcome outcome, String subject, String detail) {
    private static final Logger LOG = LoggerFactory.getLogger(DamageReport.class);
    private static final int MAX_COUNT_PER_OUTCOME = 50;
    private static final Duration RECENT_PERIOD = Duration.ofDays(30);

    /** The ordinals are stored. */
    public enum Outcome {
        /** No data is missing. */
        REPAIRED,
        /** Data is missing, which another server may return. */
        DAMAGED,
        /** Data is missing, and no other server has returned it. */
        LOST
    }

    /** Returns the latest reports of each outcome. */
    public static List<DamageReport> listReports(KeyValueStore store) {
        List<DamageReport> reports = new ArrayList<>();
        store.scanPrefix(Table.DAMAGE_REPORTS.createKey(), (key, value) -> {
            ByteReader reader = new ByteReader(value);
            Outcome outcome = Outcome.values()[Table.getKeyPart(key, 0)];
            return reports.add(new DamageReport(
                    reader.readLong(), outcome, reader.readTrustedString(), reader.readTrustedString()));
        });
        return reports;
    }

    /** Returns how many reports with {@code outcome} were ever stored. */
    public static int countReports(KeyValueStore store, Outcome outcome) {
        Integer lastNumber = store.findLast(
                createKey(outcome, 0), createKey(outcome, Integer.MAX_VALUE), (key, _) -> Table.getKeyPart(key, 1));
        return lastNumber == null ? 0 : lastNumber + 1;
    }

    /** Returns whether this report still needs the operator's attention. */
    public boolean isRecentAt(long wallMillis) {
        return wallMillis - detectedMs < RECENT_PERIOD.toMillis();
    }

    /** Logs and stores this report. */
    public void writeTo(KeyValueStore store) {
        LOG.atLevel(outcome == Outcome.REPAIRED ? Level.WARN : Level.ERROR).log("disk damage: {} {}", subject, detail);
        int number = countReports(store, outcome);
        store.put(
                createKey(outcome, number),
                new ByteWriter()
                        .writeLong(detectedMs)
                        .writeString(subject)
                        .writeString(detail)
                        .toByteArray());
        if (number >= MAX_COUNT_PER_OUTCOME) {
            store.delete(createKey(outcome, number - MAX_COUNT_PER_OUTCOME));
        }
    }

    @SuppressWarnings("EnumOrdinal")
    private static byte[] createKey(Outcome outcome, int number) {
        return Table.DAMAGE_REPORTS.createKey(outcome.ordinal(), number);
    }
}

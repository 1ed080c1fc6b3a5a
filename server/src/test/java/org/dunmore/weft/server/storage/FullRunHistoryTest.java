package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.storage.RunHistory.Relation;
import org.dunmore.weft.server.storage.RunHistory.Run;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullRunHistoryTest {
    /** Run 1 serves and is backed up. Each later one fails after three writes, as a reload against a taken port does. */
    @ParameterizedTest
    @CsvSource({"-1, CONTINUATION", "2, PARTIAL_CONTINUATION"})
    void failedStartsDisplaceNeitherTheRunOfABackupNorALoss(int lossIndex, Relation expected) {
        RunHistory backup = new RunHistory(List.of(new Run(1, "run1", 500, false)));
        List<Run> runs = IntStream.range(0, 10_000)
                .mapToObj(
                        index -> new Run(index, "run" + index, index == 0 ? 0 : 1000 + 3L * index, index == lossIndex))
                .toList();
        MemoryStore store = new MemoryStore();
        new RunHistory(runs).replaceHistory(store, false);
        long sequenceNumber = runs.getLast().endSequenceNumber();

        for (int count = 0; count < 10; count++) {
            sequenceNumber += 3;
            RunHistory.readFrom(store, sequenceNumber, "").startRun(store, false);
        }

        RunHistory history = RunHistory.readFrom(store, sequenceNumber, "");
        assertThat(history.runs()).hasSize(10_000);
        assertThat(history.compareWith(backup)).isEqualTo(expected);
    }
}

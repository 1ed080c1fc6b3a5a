package org.dunmore.weft.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TableTest {
    @Test
    void prefixesAreUnique() {
        assertThat(Stream.of(Table.values()).map(table -> table.createKey()[0])).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @EnumSource
    void restoreFitsTheKind(Table table) {
        switch (table.getKind()) {
            // A direct write would bypass the index of the server log.
            case REPLICATED -> assertThat(table.getRestore()).isEqualTo(Table.Restore.SERVER_LOG);
            case SALVAGED -> assertThat(table.getRestore()).isIn(Table.Restore.SALVAGE, Table.Restore.MERGE);
            case DERIVED -> assertThat(table.getRestore()).isEqualTo(Table.Restore.BACKUP);
            case PRIMARY -> assertThat(table.getRestore()).isNotEqualTo(Table.Restore.SALVAGE);
        }
    }

    @Test
    void rebuildCopiesNoKeyWithARoomNumber() {
        assertThat(Table.values())
                .filteredOn(table -> table.getRoomDeletion() == Table.RoomDeletion.PREFIX)
                .noneMatch(table -> table.getKind().isCopiedByRebuild());
    }
}

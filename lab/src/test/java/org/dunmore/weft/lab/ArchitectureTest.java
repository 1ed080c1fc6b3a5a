package org.dunmore.weft.lab;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.syntax.elements.ClassesShould;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import com.tngtech.archunit.library.dependencies.SliceRule;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.SendBatch;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final String PREFIX = "org.dunmore.weft.";
    private static final List<String> MODULES = List.of("core", "federation", "server", "lab");
    // DO_NOT_INCLUDE_TESTS matches only target/test-classes, and test-java.sh builds in subdirectories of target.
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(location -> !location.contains("/test-classes/"))
            .importPackages("org.dunmore.weft");

    private static final Pattern IO_AND_THREAD_CLASSES = Pattern.compile(String.join(
            "|",
            "java\\.(net|nio\\.file|nio\\.channels)\\..*",
            "javax\\.net\\..*",
            "java\\.io\\.(File.*|RandomAccessFile|PrintStream)",
            "java\\.lang\\.(Thread|Process.*)",
            "java\\.util\\.Timer",
            "java\\.util\\.concurrent\\.(.*Executor.*|ForkJoin.*|ThreadLocalRandom|locks\\..*)",
            "java\\.time\\.(Clock|InstantSource)",
            "(io\\.netty|org\\.rocksdb)\\..*"));

    private static final Pattern CLOCK_AND_THREAD_METHODS = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(currentTimeMillis|nanoTime)\\(.*",
            "java\\.lang\\.Math\\.random\\(\\)",
            "java\\.time\\.\\w+\\.now\\(.*",
            "java\\.util\\.(Date|Random|SplittableRandom)\\.<init>\\(\\)",
            "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|\\w+Timeout)\\(.*",
            "java\\..*\\.parallel(Stream)?\\(\\)"));

    /** A class that has a plain {@code JsonTable} and names a replicated table must have a {@code ReplicatedTable} for that. */
    @Test
    void replicatedJsonRowsAreReadThroughReplicatedTable() {
        assertThat(CLASSES.stream()
                        .filter(type -> callsConstructor(type, JsonTable.class)
                                && !callsConstructor(type, ReplicatedTable.class))
                        .flatMap(type -> type.getFieldAccessesFromSelf().stream())
                        .filter(access -> access.getTargetOwner().isEquivalentTo(Table.class)
                                && Table.valueOf(access.getName()).getKind() == Table.Kind.REPLICATED)
                        .map(JavaAccess::getDescription))
                .isEmpty();
    }

    /** After a data loss an absent row may exist. Each table is read through {@code ReplicatedTable}, or says why it need not be. */
    @Test
    void eachReplicatedTableHandlesUnknownRows() {
        Set<Table> tables = EnumSet.noneOf(Table.class);
        CLASSES.stream()
                .filter(type -> callsConstructor(type, ReplicatedTable.class))
                .flatMap(type -> type.getFieldAccessesFromSelf().stream())
                .filter(access -> access.getTargetOwner().isEquivalentTo(Table.class))
                .forEach(access -> tables.add(Table.valueOf(access.getName())));
        // The reader asks ServerLogGate or RecoveryGate before it denies anything.
        tables.addAll(List.of(Table.USER_ROOMS, Table.BACKUP_KEYS, Table.UPLOAD_HEADERS, Table.CITED_UPLOADS));
        // A listener applies each row when it returns, and its absence destroys nothing.
        tables.addAll(List.of(
                Table.DEVICE_INBOXES,
                Table.ERASURE_CODES,
                Table.FILE_GRANTEES,
                Table.MAILBOX_PAYLOADS,
                Table.OWN_DECLINES,
                Table.REPLICATED_EXPIRIES,
                Table.OWN_RECEIPTS,
                Table.REISSUED_EVENTS,
                Table.REPORTED_REDACTIONS,
                Table.REPLACED_RECOVERY_KEYS,
                Table.ROOM_CHUNKS,
                Table.ROOM_TOMBSTONES,
                Table.TAG_SECRETS,
                Table.UPLOAD_CHUNKS,
                Table.VERIFIED_FORWARDS));
        // The request must work in a split. Without the row, a retry creates a second room, and a join does not wait.
        tables.addAll(List.of(Table.CREATED_ROOMS, Table.REQUESTED_WITHDRAWALS));
        // The server log itself reads them.
        tables.addAll(List.of(
                Table.IMPORTED_CREDENTIALS,
                Table.LOG_REPLICAS,
                Table.PREVIOUS_LOGS,
                Table.ROOM_SERVERS,
                Table.UNCONFIRMED_ROOMS,
                Table.UNDO_LOG));

        assertThat(Table.values())
                .filteredOn(table -> table.getKind() == Table.Kind.REPLICATED)
                .isSubsetOf(tables);
    }

    private static boolean callsConstructor(JavaClass caller, Class<?> target) {
        return caller.getConstructorCallsFromSelf().stream()
                .anyMatch(call -> call.getTargetOwner().isEquivalentTo(target));
    }

    @Test
    void modulesDependOnlyOnEarlierModules() {
        for (int index = 0; index < MODULES.size() - 1; index++) {
            noClasses()
                    .that()
                    .resideInAPackage(PREFIX + MODULES.get(index) + "..")
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(MODULES.stream()
                            .skip(index + 1)
                            .map(module -> PREFIX + module + "..")
                            .toArray(String[]::new))
                    .check(CLASSES);
        }
    }

    @Test
    void coreAndFederationUseNoIoOrThreadClasses() {
        selectNoSimulatedClass()
                .dependOnClassesThat(describe(
                        "do I/O or run threads",
                        (JavaClass type) ->
                                IO_AND_THREAD_CLASSES.matcher(type.getName()).matches()))
                .check(CLASSES);
    }

    @Test
    void coreAndFederationReadNoClockAndStartNoThread() {
        selectNoSimulatedClass()
                .accessTargetWhere(describe(
                        "the target reads a clock, is unseeded or uses other threads",
                        (JavaAccess<?> access) -> CLOCK_AND_THREAD_METHODS
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .check(CLASSES);
    }

    /** A connection, its peer and its batch refer to each other. */
    @Test
    void peerClassesFormNoOtherCycle() {
        createNoCycleRule(PREFIX + "federation.peer")
                .ignoreDependency(Peer.class, Connection.class)
                .ignoreDependency(Connection.class, SendBatch.class)
                .check(CLASSES);
    }

    @Test
    void reconcileClassesFormNoCycle() {
        createNoCycleRule(PREFIX + "federation.reconcile").check(CLASSES);
    }

    /** Nested classes count as part of their top-level class. */
    private static SliceRule createNoCycleRule(String packageName) {
        return slices().assignedFrom(new SliceAssignment() {
                    @Override
                    public SliceIdentifier getIdentifierOf(JavaClass type) {
                        return type.getPackageName().equals(packageName)
                                ? SliceIdentifier.of(
                                        type.getBaseComponentType().getName().replaceFirst("\\$.*", ""))
                                : SliceIdentifier.ignore();
                    }

                    @Override
                    public String getDescription() {
                        return "the top-level classes of " + packageName;
                    }
                })
                .should()
                .beFreeOfCycles();
    }

    private static ClassesShould selectNoSimulatedClass() {
        return noClasses()
                .that()
                .resideInAnyPackage(PREFIX + "core..", PREFIX + "federation..")
                .should();
    }
}

package org.dunmore.weft.core.store;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/** The key spaces of a {@link KeyValueStore}. A key starts with its table's prefix byte, which never changes. {@link DeletedRooms} must list each table whose rows belong to one room. */
public enum Table {
    // Server: 0x01-0x0F
    FORMAT_VERSION(0x01),
    DATA_OWNER(0x02, Kind.PRIMARY),
    EARLIER_REDACTIONS_QUEUED(0x0E),
    PURGE_SCHEDULE(0x0F),
    DATA_LOSS(0x03),
    ARCHIVED_TAGS(0x04, Kind.PRIMARY),
    RECOVERED_TAGS(0x05),
    UNSENT_TAGS(0x0A),
    VALUE_FILES(0x0D),
    STORE_REPAIRED(0x0C),
    RUNS(0x0B),

    // Event graph: 0x10-0x1F
    ROOMS(0x10),
    SEGMENTS(0x11),
    LONG_TEXTS(0x12),
    TAIL_ROWS(0x13),
    ORIGINS(0x14),
    ID_INDEX(0x15),
    BRANCH_INDEX(0x16),
    BRANCHES(0x17),
    PACKS(0x18),
    PACK_RANGES(0x19),
    TEXT_BLOCKS(0x1A),
    UNCONFIRMED_REDACTIONS(0x1B),
    UNAPPLIED_ERASURES(0x1C),
    UNPUBLISHED_PROOFS(0x1D),
    UNSCRUBBED_ERASURES(0x1E),
    ERASURE_CODES(0x1F, Kind.REPLICATED),

    // State: 0x20-0x2F
    STATE_EVENTS(0x20),
    STATE_DELTAS(0x21),
    LEVEL_TABLES(0x22),
    REPAIR_BASELINES(0x23),
    REGISTER_OPERATIONS(0x24),
    REGISTER_RESOLUTIONS(0x25),

    // View: 0x30-0x3F
    REDACTIONS(0x30),
    SUPPRESSED_REDACTIONS(0x31),
    RETRACTIONS(0x32),
    SEAL_SWEEPS(0x33),
    RESTRICTED_ROOMS(0x34),
    ORDER_SUMMARIES(0x35),
    ORDER_BLOCKS(0x36),
    ORDER_LOCATIONS(0x37),
    BOOTS(0x38),
    BOOT_LENGTHS(0x39),
    VISIBILITY_SETTINGS(0x3B),
    RELATIONS(0x3C),
    THREAD_ROOTS(0x3D),
    STRUCTURED_ENDS(0x3E),
    RETRACTED_ERASURES(0x3F),

    // Federation: 0x40-0x4F
    DESCRIPTORS(0x40, Kind.PRIMARY),
    REVOCATIONS(0x41, Kind.PRIMARY),
    INBOUND_INVITES(0x42, Kind.PRIMARY),
    OUTBOX(0x43),
    HANDED_OVER_ROOMS(0x44),
    PROOF_NOTICES(0x48),
    /** Only data format 6 has rows. */
    REDACTION_SOURCES(0x49),
    WITHDRAWN_INVITES(0x4A, Kind.PRIMARY),
    /** Only data format 6 has rows. */
    UNRECOVERED_PROOFS(0x4B),
    /** Only data format 6 has rows. */
    INCOMPLETE_TRANSFERS(0x4C),
    BUNDLE_HEADS(0x4D),
    BUNDLE_RECEIPTS(0x4E),
    FIRST_DESCRIPTORS(0x4F, Kind.PRIMARY),
    BUNDLE_PULLS(0xC0),
    OUTBOUND_INVITES(0xC1),
    INVITE_INDEX(0xC2),
    INVITE_REPORTS(0xC3, Kind.PRIMARY),
    OWN_DECLINES(0xC4, Kind.REPLICATED),
    DECLINE_EVENTS(0xC5),
    BUNDLE_ROOMS(0xC6, Kind.PRIMARY),
    DELETED_ROOMS(0xC7),

    // Erasure: 0xB8-0xBF
    RUNNING_TIME(0xB8),
    ERASURE_REQUEST_TIMERS(0xB9),
    PROOF_CURSORS(0xBA),
    CITATION_BACKFILL(0xBB),
    TOP_LEVEL_TIMERS(0xBF),

    // Client API: 0x50-0x7F
    ACCOUNTS(0x50, Kind.REPLICATED),
    DEVICES(0x51, Kind.REPLICATED),
    ACCESS_TOKENS(0x52, Kind.REPLICATED),
    REGISTRATION_TOKENS(0x53, Kind.REPLICATED),
    COUNTERS(0x54, Kind.PRIMARY),
    TRANSACTIONS(0x55),
    EVENT_TRANSACTIONS(0x56),
    FORGOTTEN_ROOMS(0x57, Kind.REPLICATED),
    PROFILES(0x58, Kind.REPLICATED),
    ALIASES(0x59, Kind.REPLICATED),
    ROOM_ALIASES(0x5A, Kind.REPLICATED),
    PUBLISHED_ROOMS(0x5B, Kind.REPLICATED),
    FILTERS(0x5C, Kind.REPLICATED),
    ACCOUNT_DATA(0x5D, Kind.REPLICATED),
    RECEIPTS(0x5E),
    LATE_ARRIVALS(0x5F),
    ROOM_CHANGES(0x60),
    TOKEN_SECTIONS(0x61),
    TOKEN_SECTION_QUEUE(0x62),
    MESSAGE_BLOCKS(0x63),
    OUTAGES(0x64),
    DECLINED_INVITES(0x68, Kind.PRIMARY),
    DEFERRED_LEAVES(0x69),
    ERASED_THREAD_ROOTS(0x6B),
    SEARCH_FILTERS(0x6C),
    OMITTED_EVENTS(0x70),
    ENDED_INVITES(0x71),
    /** Data format 6 had such a row, with a value, only for a join that a restore had lost. */
    USER_ROOMS(0x76, Kind.REPLICATED),
    USER_ROOM_INDEXES(0xB0),
    PROFILE_UPDATES(0xB1, Kind.PRIMARY),
    REDACTED_MESSAGES(0xB2),
    REQUESTED_WITHDRAWALS(0x7B, Kind.REPLICATED),

    // Admission: 0x90-0x91
    FLOODING_KEYS(0x90),
    DELIVERED_FORKS(0x91),

    // Change feed and sync: 0x92-0x97
    FEED_CURSORS(0x92),
    ROOM_TYPES(0x93),
    TYPING_STAMPS(0x94),

    // Server log: 0xA0-0xAF
    LOG_ID(0xA0, Kind.PRIMARY),
    LOG_INDEX(0xA1, Kind.PRIMARY),
    LOG_TOTALS(0xA2),
    LOG_UNCOPIED(0xA3),
    LOG_DELETIONS(0xA4),
    LOG_IMPORTED_TABLES(0xA5),
    LOG_INBOX(0xA6, Kind.PRIMARY),
    LOG_REPLICAS(0xA7, Kind.REPLICATED),
    PREVIOUS_LOGS(0xA8, Kind.REPLICATED),
    IMPORTED_CREDENTIALS(0xA9, Kind.REPLICATED),
    ROOM_CHUNKS(0xAA, Kind.REPLICATED),
    ROOM_ARCHIVE(0xAB),
    HOSTED_LOGS(0xAC),
    ACCOUNT_DATA_POSITIONS(0xAD, Kind.PRIMARY),
    REGISTRATION_TOKEN_AGES(0xAE, Kind.PRIMARY),
    UNVERIFIED_ACCOUNTS(0xAF, Kind.PRIMARY),

    // Deletions that the server log does not hold: 0xFC-0xFD
    EXPIRED_DELETIONS(0xFC, Kind.PRIMARY),
    /** It describes this disk's queues, so it must not outlast them, or be copied to another disk. */
    CONSUMED_CHUNKS(0xFD),

    // Room upgrades, aliases and the client view of power levels: 0xC8-0xCF
    UPGRADE_STEPS(0xC8, Kind.PRIMARY),
    REMOTE_ALIASES(0xC9, Kind.PRIMARY),
    MERGED_LEVELS(0xCA, Kind.PRIMARY),
    LEVEL_WRITES(0xCB, Kind.PRIMARY),
    NOTICE_ROOMS(0xCC, Kind.REPLICATED),
    REPORTED_CHANGES(0xCD, Kind.PRIMARY),
    MOVED_ADDRESSES(0xCE, Kind.REPLICATED),
    UNREPORTED_MERGES(0xCF, Kind.PRIMARY),

    // Disk space: 0xDA-0xDF
    DISK_SAMPLES(0xDA),
    ROOM_TOMBSTONES(0xDB, Kind.REPLICATED),
    ROOM_DELETION_TIMERS(0xDC),
    DELETED_MEMBERSHIPS(0xDD),

    // Read receipts between servers: 0xF4-0xF7
    SIGNED_RECEIPTS(0xF4),
    UNAPPLIED_RECEIPTS(0xF5),
    READER_COUNTS(0xF6),

    // Media: 0x80-0x87, 0x9E-0x9F
    MEDIA_CITATIONS(0x80),
    MEDIA_DELETIONS(0x81, Kind.PRIMARY),
    MEDIA_UPLOADS(0x82, Kind.PRIMARY),
    MEDIA_USAGE(0x83, Kind.PRIMARY),
    UPLOAD_HEADERS(0x84, Kind.REPLICATED),
    UPLOAD_CHUNKS(0x85, Kind.REPLICATED),
    UNARCHIVED_UPLOADS(0x86),
    VERIFIED_FORWARDS(0x87, Kind.REPLICATED),
    CITED_UPLOADS(0x9E, Kind.REPLICATED),
    FILE_GRANTS(0x9F),

    // Eviction and retention: 0x88-0x8F
    EVICTED_CHUNKS(0x88),
    EVICTION_CURSORS(0x89),
    ERASED_STUBS(0x8A),
    HOSTED_CHUNKS(0x8B, Kind.PRIMARY),
    HOSTED_CHUNK_TOTALS(0x8C, Kind.PRIMARY),
    ARRIVAL_TIMES(0x8D),
    RETENTION(0x8E),
    SALVAGED_EXPIRIES(0x8F),

    // Encryption keys and to-device messages: 0xE0-0xF3
    DEVICE_KEYS(0xE0, Kind.REPLICATED),
    CROSS_SIGNING_KEYS(0xE1, Kind.REPLICATED),
    SIGNED_MASTER_KEYS(0xE2, Kind.REPLICATED),
    ONE_TIME_KEYS(0xE3),
    KEY_CHANGES(0xD2, Kind.PRIMARY),
    PUSHERS(0xD3, Kind.REPLICATED),
    PENDING_PUSHES(0xD4, Kind.PRIMARY),
    PUSHED_INVITES(0xD5, Kind.PRIMARY),
    KEY_CLAIMS(0xE4, Kind.REPLICATED),
    BACKUP_VERSIONS(0xE5, Kind.REPLICATED),
    BACKUP_KEYS(0xE6, Kind.REPLICATED),
    BACKUP_KEY_OVERFLOW(0xE7, Kind.PRIMARY),
    DEVICE_INBOXES(0xE8, Kind.REPLICATED),
    DEVICE_INBOX_OVERFLOW(0xE9, Kind.PRIMARY),
    TO_DEVICE_TRANSACTIONS(0xEA, Kind.PRIMARY),
    DEVICE_RECORDS(0xEB),
    MAILBOX_PAYLOADS(0xEC, Kind.REPLICATED),
    MAILBOX_PAYLOAD_OVERFLOW(0xED, Kind.PRIMARY),
    MAILBOX_POSITIONS(0xEE),
    MAILBOX_EPOCHS(0xEF, Kind.PRIMARY),
    MAILBOX_RETAINED(0xF0, Kind.PRIMARY),
    MAILBOX_FORWARDED(0xF1),
    MAILBOX_RECEIPTS(0xF2),
    MAILBOX_APPLIED(0xF3),

    // Reports of all servers: 0xF8-0xFB
    REPORTS(0xF8),
    LAST_CONTACTS(0xF9),

    // Disk repair: 0x98-0x9D
    DAMAGE_REPORTS(0x98, Kind.PRIMARY),
    /** A rebuild carries these rows over with the events of the rooms. */
    SALVAGED_EVENTS(0x99),
    WITHHELD_ROWS(0x9B, Kind.PRIMARY),
    /** The {@link #RECEIPTS} of a replaced store. Their positions are ignored. */
    SALVAGED_RECEIPTS(0x9C, Kind.PRIMARY),
    REISSUED_EVENTS(0x9A, Kind.PRIMARY);

    /** Where the rows of a table come from after a loss. */
    public enum Kind {
        /** They can be computed or fetched again, or may be lost. */
        DERIVED,
        /** Only this disk has them. A rebuild keeps them, so they must not name room numbers or positions. */
        PRIMARY,
        /** They are primary, and the server log copies them to other servers. They must not name room numbers or positions. */
        REPLICATED
    }

    private final int prefix;
    private final Kind kind;

    Table(int prefix) {
        this(prefix, Kind.DERIVED);
    }

    Table(int prefix, Kind kind) {
        this.prefix = prefix;
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }

    /** Returns {@code parts[index]} of a key from {@link #createKey}. */
    public static int getKeyPart(byte[] key, int index) {
        return ByteReader.getInt(key, 1 + index * Integer.BYTES);
    }

    public boolean containsKey(byte[] key) {
        return key[0] == (byte) prefix;
    }

    /** Returns a writer that holds this table's prefix, for the caller to append the rest of the key. */
    public ByteWriter startKey() {
        return new ByteWriter(32).writeByte(prefix);
    }

    /** Returns the key made of this table's prefix and {@code parts}, which sort numerically if not negative. */
    public byte[] createKey(int... parts) {
        ByteWriter key = startKey();
        for (int part : parts) {
            key.writeInt(part);
        }
        return key.toByteArray();
    }
}

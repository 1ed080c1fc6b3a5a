package org.dunmore.weft.core.store;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/**
 * The key spaces of a {@link KeyValueStore}. A key starts with its table's prefix byte, which never changes. Each table declares
 * what a wipe and a rebuild ({@link Kind}), a {@link Restore} and a {@link RoomDeletion} do with its rows.
 */
public enum Table {
    // Server: 0x01-0x0F
    FORMAT_VERSION(0x01, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    DATA_OWNER(0x02, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    /** The markers of the scans for the redactions (empty key), replacements (1) and reports (2) that an earlier release stored. */
    EARLIER_REDACTIONS_QUEUED(0x0E, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    PURGE_SCHEDULE(0x0F, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    DATA_LOSS(0x03, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    ARCHIVED_TAGS(0x04, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    RECOVERED_TAGS(0x05, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.KEEP),
    UNSENT_TAGS(0x0A, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.KEEP),
    VALUE_FILES(0x0D, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    STORE_REPAIRED(0x0C, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    RUNS(0x0B, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),

    // Event graph: 0x10-0x1F
    ROOMS(0x10, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.PREFIX),
    SEGMENTS(0x11, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.PREFIX),
    LONG_TEXTS(0x12, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.PREFIX),
    TAIL_ROWS(0x13, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.PREFIX),
    ORIGINS(0x14, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.PREFIX),
    ID_INDEX(0x15, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    BRANCH_INDEX(0x16, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    BRANCHES(0x17, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    PACKS(0x18, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    PACK_RANGES(0x19, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    TEXT_BLOCKS(0x1A, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.PREFIX),
    UNCONFIRMED_REDACTIONS(0x1B, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    UNAPPLIED_ERASURES(0x1C, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    UNPUBLISHED_PROOFS(0x1D, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    UNSCRUBBED_ERASURES(0x1E, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    ERASURE_CODES(0x1F, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),

    // State: 0x20-0x2A
    STATE_EVENTS(0x20, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    STATE_DELTAS(0x21, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    LEVEL_TABLES(0x22, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    REPAIR_BASELINES(0x23, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    REGISTER_OPERATIONS(0x24, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    REGISTER_RESOLUTIONS(0x25, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),

    // Room batches: 0x2C-0x2D
    /** The unacknowledged room batches of this server. An erasure, a removal or a room's deletion voids their queue. */
    ROOM_BATCHES(0x2C, Kind.DERIVED, Restore.BACKUP, RoomDeletion.LISTENER),
    /** The position below which each member holds this server's events. It is only a hint. */
    BATCH_CURSORS(0x2D, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),

    // Urgent messages: 0x2E-0x2F
    URGENT_MESSAGES(0x2E, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    ACKNOWLEDGEMENTS(0x2F, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),

    // View: 0x30-0x3F
    REDACTIONS(0x30, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    SUPPRESSED_REDACTIONS(0x31, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    RETRACTIONS(0x32, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    SEAL_SWEEPS(0x33, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    RESTRICTED_ROOMS(0x34, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    ORDER_SUMMARIES(0x35, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    ORDER_BLOCKS(0x36, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    ORDER_LOCATIONS(0x37, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    BOOTS(0x38, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    BOOT_LENGTHS(0x39, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    EDIT_SWEEPS(0x3A, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    VISIBILITY_SETTINGS(0x3B, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    RELATIONS(0x3C, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    THREAD_ROOTS(0x3D, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    STRUCTURED_ENDS(0x3E, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    RETRACTED_ERASURES(0x3F, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),

    // Federation: 0x40-0x4F
    DESCRIPTORS(0x40, Kind.PRIMARY, Restore.MERGE, RoomDeletion.KEEP),
    REVOCATIONS(0x41, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    INBOUND_INVITES(0x42, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    OUTBOX(0x43, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    HANDED_OVER_ROOMS(0x44, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    PROOF_NOTICES(0x48, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    /** Only data format 6 has rows. */
    REDACTION_SOURCES(0x49, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    WITHDRAWN_INVITES(0x4A, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    /** Only data format 6 has rows. */
    UNRECOVERED_PROOFS(0x4B, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    /** Only data format 6 has rows. */
    INCOMPLETE_TRANSFERS(0x4C, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    BUNDLE_HEADS(0x4D, Kind.DERIVED, Restore.BACKUP, RoomDeletion.LISTENER),
    BUNDLE_RECEIPTS(0x4E, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    FIRST_DESCRIPTORS(0x4F, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    MISSING_ROOM_VERSIONS(0xD1, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    HOST_ADDRESSES(0xDF, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    /** What this server has queued in the mailbox of each invite and of the history for it. */
    MAILED_INVITES(0x2B, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    BUNDLE_PULLS(0xC0, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    OUTBOUND_INVITES(0xC1, Kind.DERIVED, Restore.BACKUP, RoomDeletion.LISTENER),
    INVITE_INDEX(0xC2, Kind.DERIVED, Restore.BACKUP, RoomDeletion.LISTENER),
    INVITE_REPORTS(0xC3, Kind.PRIMARY, Restore.MERGE, RoomDeletion.KEEP),
    OWN_DECLINES(0xC4, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    DECLINE_EVENTS(0xC5, Kind.DERIVED, Restore.BACKUP, RoomDeletion.SCAN),
    BUNDLE_ROOMS(0xC6, Kind.PRIMARY, Restore.MERGE, RoomDeletion.KEEP),
    DELETED_ROOMS(0xC7, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),

    // Erasure: 0xB8-0xBF
    RUNNING_TIME(0xB8, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    ERASURE_REQUEST_TIMERS(0xB9, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    PROOF_CURSORS(0xBA, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    REPORTED_REDACTIONS(0x7E, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.LISTENER),
    CITATION_BACKFILL(0xBB, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    REPLICATED_EXPIRIES(0xBD, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.LISTENER),
    UNERASED_EDITS(0xBE, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    TOP_LEVEL_TIMERS(0xBF, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),

    // Client API: 0x50-0x7F
    ACCOUNTS(0x50, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    DEVICES(0x51, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    ACCESS_TOKENS(0x52, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    REGISTRATION_TOKENS(0x53, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    COUNTERS(0x54, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    TRANSACTIONS(0x55, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.SCAN),
    EVENT_TRANSACTIONS(0x56, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    FORGOTTEN_ROOMS(0x57, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    PROFILES(0x58, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    ALIASES(0x59, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    ROOM_ALIASES(0x5A, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    SERVICE_ALIAS_CHANGES(0x7C, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    SERVICE_MEMBER_CHANGES(0x7D, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    PUBLISHED_ROOMS(0x5B, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    FILTERS(0x5C, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    ACCOUNT_DATA(0x5D, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    RECEIPTS(0x5E, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.LISTENER),
    LATE_ARRIVALS(0x5F, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    ROOM_CHANGES(0x60, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    TOKEN_SECTIONS(0x61, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    REFUSED_POSITIONS(0x67, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    TOKEN_SECTION_QUEUE(0x62, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    MESSAGE_BLOCKS(0x63, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    UNREAD_COUNTS(0xB5, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    OUTAGES(0x64, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    DECLINED_INVITES(0x68, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    DEFERRED_LEAVES(0x69, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    ERASED_THREAD_ROOTS(0x6B, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    RETURNED_MESSAGES(0x6E, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    SEARCH_FILTERS(0x6C, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    OMITTED_EVENTS(0x70, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    ENDED_INVITES(0x71, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    /** Data format 6 had such a row, with a value, only for a join that a restore had lost. */
    USER_ROOMS(0x76, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    USER_ROOM_INDEXES(0xB0, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    PROFILE_UPDATES(0xB1, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    REDACTED_MESSAGES(0xB2, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    REQUESTED_WITHDRAWALS(0x7B, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),

    // Knocks and abuse reports: 0x72-0x73
    KNOCKS(0x72, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    ABUSE_REPORTS(0x73, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),

    // The operator: 0x74-0x75
    AUDIT_LOG(0x74, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    /** The blocked rooms, and the cutoff of earlier keys' credentials. */
    OPERATOR_DECISIONS(0x75, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),

    // Admission: 0x90-0x91
    FLOODING_KEYS(0x90, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    DELIVERED_FORKS(0x91, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),

    // Change feed and sync: 0x92-0x96
    FEED_CURSORS(0x92, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    ROOM_TYPES(0x93, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    TYPING_STAMPS(0x94, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),

    // Server log: 0xA0-0xAF
    LOG_ID(0xA0, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    LOG_INDEX(0xA1, Kind.PRIMARY, Restore.SERVER_LOG, RoomDeletion.KEEP),
    LOG_TOTALS(0xA2, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    LOG_UNCOPIED(0xA3, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    LOG_DELETIONS(0xA4, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    LOG_IMPORTED_TABLES(0xA5, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    LOG_INBOX(0xA6, Kind.PRIMARY, Restore.SERVER_LOG, RoomDeletion.KEEP),
    LOG_REPLICAS(0xA7, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    ROOM_SERVERS(0xB4, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    PREVIOUS_LOGS(0xA8, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    REPLACED_RECOVERY_KEYS(0x7A, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    IMPORTED_CREDENTIALS(0xA9, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    ROOM_CHUNKS(0xAA, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.LISTENER),
    /** The rooms whose {@link #ROOM_CHUNKS} have events that no member has confirmed. Rows return before chunks. */
    UNCONFIRMED_ROOMS(0x7F, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.LISTENER),
    ROOM_ARCHIVE(0xAB, Kind.DERIVED, Restore.BACKUP, RoomDeletion.LISTENER),
    HOSTED_LOGS(0xAC, Kind.SALVAGED, Restore.MERGE, RoomDeletion.KEEP),
    ACCOUNT_DATA_POSITIONS(0xAD, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    REGISTRATION_TOKEN_AGES(0xAE, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    UNVERIFIED_ACCOUNTS(0xAF, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),

    // Accounts that were added while a lost one could return: 0x08-0x09
    PROVISIONAL_ACCOUNTS(0x08, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    UNDO_LOG(0x09, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),

    // Deletions that the server log does not hold: 0xFC-0xFD
    EXPIRED_DELETIONS(0xFC, Kind.PRIMARY, Restore.SERVER_LOG, RoomDeletion.KEEP),
    /** It describes this disk's queues, so {@code LogRepair} corrects it if they are damaged, and no other disk gets it. */
    CONSUMED_CHUNKS(0xFD, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),

    // Room upgrades, aliases and the client view of power levels: 0xC8-0xD0
    UPGRADE_STEPS(0xC8, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    UPGRADE_LINKS(0xD0, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    REMOTE_ALIASES(0xC9, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    MERGED_LEVELS(0xCA, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    LEVEL_WRITES(0xCB, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    NOTICE_ROOMS(0xCC, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    REPORTED_CHANGES(0xCD, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    MOVED_ADDRESSES(0xCE, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    UNREPORTED_MERGES(0xCF, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),

    // What retries and downloads need after a loss: 0xD6-0xD9
    CREATED_ROOMS(0xD6, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    TAG_SECRETS(0xD7, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    SALVAGED_CITATIONS(0xD8, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    SALVAGED_TRANSACTIONS(0xD9, Kind.PRIMARY, Restore.ADD, RoomDeletion.LISTENER),

    // Disk space: 0xDA-0xDF
    DISK_SAMPLES(0xDA, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    ROOM_TOMBSTONES(0xDB, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    ROOM_DELETION_TIMERS(0xDC, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    DELETED_MEMBERSHIPS(0xDD, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    UNNOTIFIED_ERASURES(0xDE, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),

    // Read receipts between servers: 0x07, 0xF4-0xF7, 0xFE
    SIGNED_RECEIPTS(0xF4, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.PREFIX),
    /** The {@link #SIGNED_RECEIPTS} of a replaced store, by room ID. */
    SALVAGED_SIGNED_RECEIPTS(0x07, Kind.PRIMARY, Restore.ADD, RoomDeletion.LISTENER),
    UNAPPLIED_RECEIPTS(0xF5, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    READER_COUNTS(0xF6, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    OWN_RECEIPTS(0xF7, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.LISTENER),
    READ_GAPS(0xFE, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),

    // Media: 0x80-0x87, 0x9D-0x9F
    MEDIA_CITATIONS(0x80, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.SCAN),
    MEDIA_DELETIONS(0x81, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    MEDIA_UPLOADS(0x82, Kind.PRIMARY, Restore.MERGE, RoomDeletion.KEEP),
    /** A restore updates these totals with {@link #MEDIA_UPLOADS}. */
    MEDIA_USAGE(0x83, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    UPLOAD_HEADERS(0x84, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    UPLOAD_CHUNKS(0x85, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    UNARCHIVED_UPLOADS(0x86, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    VERIFIED_FORWARDS(0x87, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    CITED_UPLOADS(0x9E, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    FILE_GRANTS(0x9F, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    FILE_GRANTEES(0x9D, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),

    // Eviction and retention: 0x88-0x8F, 0x97
    /** A restore advances it to the value of the replaced data, whose chunk keys it then takes. */
    ARCHIVE_CLOCK(0x97, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    EVICTED_CHUNKS(0x88, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.PREFIX),
    EVICTION_CURSORS(0x89, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    ERASED_STUBS(0x8A, Kind.DERIVED, Restore.BACKUP, RoomDeletion.PREFIX),
    HOSTED_CHUNKS(0x8B, Kind.PRIMARY, Restore.MERGE, RoomDeletion.KEEP),
    /** A restore updates these totals with {@link #HOSTED_CHUNKS}. */
    HOSTED_CHUNK_TOTALS(0x8C, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    ARRIVAL_TIMES(0x8D, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.PREFIX),
    RETENTION(0x8E, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.PREFIX),
    SALVAGED_EXPIRIES(0x8F, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.KEEP),

    // Encryption keys and to-device messages: 0xE0-0xF3, 0xFA
    DEVICE_KEYS(0xE0, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    CROSS_SIGNING_KEYS(0xE1, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    SIGNED_MASTER_KEYS(0xE2, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    ONE_TIME_KEYS(0xE3, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    KEY_CHANGES(0xD2, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    PUSHERS(0xD3, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    PENDING_PUSHES(0xD4, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    PUSHED_INVITES(0xD5, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    KEY_CLAIMS(0xE4, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    BACKUP_VERSIONS(0xE5, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    BACKUP_KEYS(0xE6, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    BACKUP_KEY_OVERFLOW(0xE7, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    DEVICE_INBOXES(0xE8, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    DEVICE_INBOX_OVERFLOW(0xE9, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    TO_DEVICE_TRANSACTIONS(0xEA, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    DEFERRED_WILDCARDS(0xB3, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    DEVICE_RECORDS(0xEB, Kind.SALVAGED, Restore.MERGE, RoomDeletion.KEEP),
    MAILBOX_PAYLOADS(0xEC, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP),
    MAILBOX_PAYLOAD_OVERFLOW(0xED, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    MAILBOX_POSITIONS(0xEE, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    MAILBOX_EPOCHS(0xEF, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    MAILBOX_RETAINED(0xF0, Kind.PRIMARY, Restore.ADD, RoomDeletion.KEEP),
    MAILBOX_FORWARDED(0xF1, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    MAILBOX_RECEIPTS(0xF2, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    MAILBOX_APPLIED(0xF3, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    MAILBOX_PROGRESS(0xFA, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),

    // Reports of all servers: 0xF8-0xF9, 0xFB
    REPORTS(0xF8, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    LAST_CONTACTS(0xF9, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),
    ABSENCE_DURATIONS(0xFB, Kind.DERIVED, Restore.BACKUP, RoomDeletion.KEEP),

    // Disk repair: 0x98-0x9C
    DAMAGE_REPORTS(0x98, Kind.PRIMARY, Restore.BACKUP, RoomDeletion.KEEP),
    SALVAGED_EVENTS(0x99, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.KEEP),
    WITHHELD_ROWS(0x9B, Kind.PRIMARY, Restore.SERVER_LOG, RoomDeletion.KEEP),
    /** The {@link #RECEIPTS} of a replaced store. Their positions are ignored. */
    SALVAGED_RECEIPTS(0x9C, Kind.SALVAGED, Restore.SALVAGE, RoomDeletion.KEEP),
    REISSUED_EVENTS(0x9A, Kind.REPLICATED, Restore.SERVER_LOG, RoomDeletion.KEEP);

    /** What a wipe and a rebuild do with the rows. Only {@link #REPLICATED} rows outlast a wipe as they are. */
    public enum Kind {
        /** A rebuild drops them. They can be computed or fetched again, or may be lost. */
        DERIVED,
        /** A rebuild converts them, because they name room numbers or positions, or are valid only together. */
        SALVAGED,
        /** Only this disk has them. A rebuild copies them, so they must not name room numbers or positions. */
        PRIMARY,
        /** They are primary, and the server log copies them to other servers. They must not name room numbers or positions. */
        REPLICATED;

        public boolean isCopiedByRebuild() {
            return this == PRIMARY || this == REPLICATED;
        }
    }

    /** What a restore does with the rows of the data that it replaces. That data may be damaged, or older than the backup. */
    public enum Restore {
        /** It discards them, so only the backup's rows remain. */
        BACKUP,
        /** It adds them to the backup's rows, and overwrites those with the same key. */
        ADD,
        /** The next start merges them by their versions in the server log. */
        SERVER_LOG,
        /** It converts them as a rebuild does. */
        SALVAGE,
        /** {@code ReplacedData} has a merge function for the table. */
        MERGE
    }

    /** What the deletion of a room does with the rows. */
    public enum RoomDeletion {
        /** They belong to no room, or must outlast it. */
        KEEP,
        /** {@link DeletedRooms} deletes those whose key starts with the room's number. */
        PREFIX,
        /** {@link DeletedRooms} scans the table with a filter. */
        SCAN,
        /** The class that writes the table has a deletion listener. */
        LISTENER
    }

    private final int prefix;
    private final Kind kind;
    private final Restore restore;
    private final RoomDeletion roomDeletion;

    Table(int prefix, Kind kind, Restore restore, RoomDeletion roomDeletion) {
        this.prefix = prefix;
        this.kind = kind;
        this.restore = restore;
        this.roomDeletion = roomDeletion;
    }

    public Kind getKind() {
        return kind;
    }

    public Restore getRestore() {
        return restore;
    }

    public RoomDeletion getRoomDeletion() {
        return roomDeletion;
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

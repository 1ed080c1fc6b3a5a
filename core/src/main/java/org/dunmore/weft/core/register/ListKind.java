package org.dunmore.weft.core.register;

/** The {@linkplain OperationLists lists} of a subject. An operation is in one list of writes, and in up to three of readers. */
enum ListKind {
    VALUES(0),
    /** Kicks and bans. */
    REMOVALS(1),
    LEAVES(2),
    JOINS(3),
    /** Invites, knocks and unbans. */
    ADMISSIONS(4),
    PROFILES(5),
    /** The operations that read any register of the subject: for a user, those that they sent, and their invites. */
    READERS(6),
    /** The operations that read the subject's level as that of their target. */
    TARGET_READERS(7);

    static final int COUNT = 8;

    final int number;

    ListKind(int number) {
        this.number = number;
    }
}

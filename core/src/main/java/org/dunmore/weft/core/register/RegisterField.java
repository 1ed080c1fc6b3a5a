package org.dunmore.weft.core.register;

import java.util.List;

/** The registers of a {@linkplain Subjects subject}. Only a user has others than {@link #VALUE}. */
enum RegisterField {
    /** A user's level, a threshold, or the event of a state key. */
    VALUE(0, ListKind.VALUES),
    PRESENCE(1, ListKind.REMOVALS, ListKind.LEAVES, ListKind.JOINS),
    INVITATION(2, ListKind.REMOVALS, ListKind.LEAVES, ListKind.ADMISSIONS),
    BAN(3, ListKind.REMOVALS, ListKind.ADMISSIONS, ListKind.JOINS),
    PROFILE(4, ListKind.PROFILES);

    static final List<RegisterField> ALL = List.of(values());
    static final int COUNT = 5;

    final int number;

    /** The lists that hold the register's writes, among other operations. */
    @SuppressWarnings("ImmutableEnumChecker")
    final List<ListKind> lists;

    RegisterField(int number, ListKind... lists) {
        this.number = number;
        this.lists = List.of(lists);
    }

    /** Returns the number of this register of {@code subject}. */
    int getRegister(int subject) {
        return subject * COUNT + number;
    }
}

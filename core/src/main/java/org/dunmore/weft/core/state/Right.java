package org.dunmore.weft.core.state;

import org.dunmore.weft.core.state.Restrictions.Subject;
import org.jspecify.annotations.Nullable;

/** A subject and name of {@link Restrictions}. Events share an instance, so that a search hashes it only once. */
final class Right {
    final Subject subject;

    /** The {@link ConflictSearch} pass that last looked up this instance, and the result. */
    long passId;

    int groupNumber;

    private final String name;

    Right(Subject subject, String name) {
        this.subject = subject;
        this.name = name;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Right right && subject == right.subject && name.equals(right.name);
    }

    @Override
    public int hashCode() {
        return 31 * name.hashCode() + subject.name().hashCode();
    }
}

package org.dunmore.weft.core.state;

import org.dunmore.weft.core.register.RegisterLevels;

/**
 * All that the verdict on a sender's message depends on in a room with registers, besides the message's type. States with the
 * same basis give the same verdict. An instance is invalid after {@link StateGraph#rollback}.
 */
public final class MessageBasis {
    final int memberEventIndex;
    final RegisterLevels levels;

    MessageBasis(int memberEventIndex, RegisterLevels levels) {
        this.memberEventIndex = memberEventIndex;
        this.levels = levels;
    }

    /** Returns true only if both are equal. States with equal levels usually share their instance. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isSameAs(MessageBasis other) {
        return memberEventIndex == other.memberEventIndex && levels == other.levels;
    }
}

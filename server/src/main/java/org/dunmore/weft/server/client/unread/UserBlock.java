package org.dunmore.weft.server.client.unread;

import java.util.BitSet;
import org.dunmore.weft.server.client.push.PushEvent;
import org.dunmore.weft.server.client.push.PushRules;
import org.dunmore.weft.server.client.push.RoomRules;
import org.dunmore.weft.server.client.render.RoomReader;

/** The offsets in a {@link MessageBlock} that count for one user. {@code counted} includes the other two. */
record UserBlock(BitSet counted, BitSet notices, BitSet highlights, int endPosition) {
    /**
     * The result is exact from {@code startPosition} to its {@code endPosition}. That is {@code maxEndPosition}, which is within
     * {@code block}, unless custom rules reach {@code deadlineNanos} earlier.
     */
    static UserBlock applyRules(
            RoomReader reader,
            RoomRules rules,
            MessageBlock block,
            int userIndex,
            int startPosition,
            int maxEndPosition,
            long deadlineNanos) {
        BitSet counted = block.findMentions(userIndex, 0);
        BitSet notices = (BitSet) block.notices.clone();
        notices.andNot(counted);
        counted.or(rules.getMode() == RoomRules.Mode.PREDEFINED ? block.messages : notices);
        UserBlock result = new UserBlock(
                counted, notices, block.findMentions(userIndex, MessageBlock.HIGHLIGHT_FLAG), maxEndPosition);
        if (rules.getMode() == RoomRules.Mode.CUSTOM) {
            String userId = reader.viewer().userId();
            for (int position = startPosition; position < maxEndPosition; position++) {
                PushEvent event = PushEvent.readEvent(reader.view(), position);
                result.setOutcome(
                        block,
                        position % MessageBlock.CAPACITY,
                        event == null || event.getSender().equals(userId)
                                ? PushRules.Outcome.NONE
                                : rules.evaluateRules(event, userId).outcome());
                if (System.nanoTime() - deadlineNanos > 0) {
                    return new UserBlock(counted, notices, result.highlights, position + 1);
                }
            }
        }
        return result;
    }

    private void setOutcome(MessageBlock block, int offset, PushRules.Outcome outcome) {
        notices.set(offset, outcome == PushRules.Outcome.NONE && block.notices.get(offset));
        counted.set(offset, outcome != PushRules.Outcome.NONE || notices.get(offset));
        highlights.set(offset, outcome == PushRules.Outcome.HIGHLIGHT);
    }
}

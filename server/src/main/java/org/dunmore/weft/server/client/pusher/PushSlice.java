package org.dunmore.weft.server.client.pusher;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.push.EventBatch;
import org.dunmore.weft.server.client.unread.MessageIndex;

/** Offers consecutive events of one room to all its {@link Recipient}s, which share one {@link EventBatch}. Use it once. */
final class PushSlice {
    /**
     * The last events of a gap are evaluated first. Most users then need nothing but the highlights of the earlier slices,
     * which saves a write for each user and slice.
     */
    private static final int LOOK_AHEAD_COUNT = 32;

    /** The usual cost of a recipient in a slice. Events are read for that much longer, to amortize it. */
    private static final long RECIPIENT_NANOS = TimeUnit.MICROSECONDS.toNanos(10);

    /** An evaluation that takes this multiple of the time for reading is abandoned. */
    private static final int MAX_EVALUATION_FACTOR = 5;

    private final MessageIndex messages;
    private final RoomView view;
    private final List<Recipient> recipients;
    private final int costFactor;
    private final long readNanos;
    private final IntList voidPositions = new IntArrayList(0);

    PushSlice(MessageIndex messages, RoomView view, List<Recipient> recipients) {
        this.messages = messages;
        this.view = view;
        this.recipients = recipients;
        costFactor = recipients.stream()
                .mapToInt(recipient -> recipient.getRules().getCostFactor())
                .max()
                .orElse(1);
        readNanos = WorkQueue.TURN_NANOS + RECIPIENT_NANOS * recipients.size();
    }

    /** Returns the offered events that are void, and could notify if their seal is lifted. */
    IntList getVoidPositions() {
        return voidPositions;
    }

    /**
     * Offers events from {@code startPosition} to at most {@code maxEndPosition}, and returns the position after the last.
     * Returns -1 if that took too long for several events. The recipients must then be discarded.
     *
     * @param gapEndPosition the end of the events that later slices will offer
     */
    int offerEvents(int startPosition, int maxEndPosition, int gapEndPosition) {
        int lookAheadPosition = gapEndPosition - LOOK_AHEAD_COUNT;
        if (maxEndPosition <= lookAheadPosition) {
            var _ = offerRange(lookAheadPosition, gapEndPosition);
            recipients.forEach(Recipient::endLookAhead);
            voidPositions.clear();
        }
        return offerRange(startPosition, maxEndPosition);
    }

    private int offerRange(int startPosition, int maxEndPosition) {
        EventBatch batch = messages.createEventBatch(startPosition);
        boolean readsTexts = recipients.stream().anyMatch(Recipient::needsPlainTexts);
        boolean hasCustomRules = recipients.stream().anyMatch(Recipient::hasCustomRules);
        BitSet offsets = new BitSet();
        long deadlineNanos = System.nanoTime() + readNanos;
        int position = startPosition;
        for (boolean hasCapacity = true; hasCapacity && position < maxEndPosition; position++) {
            StoredEvent event = view.getRoom().getEvent(position);
            boolean isText = messages.isPlainText(event);
            if ((!isText || hasCustomRules) && event.isAccepted() && !event.isMerge() && view.isVoid(event)) {
                voidPositions.add(position);
            }
            if (!isText || readsTexts) {
                offsets.set(position - startPosition);
                hasCapacity = batch.addEvent(position - startPosition, costFactor);
            }
            hasCapacity &= System.nanoTime() - deadlineNanos < 0;
        }
        deadlineNanos = System.nanoTime() + MAX_EVALUATION_FACTOR * readNanos;
        for (Recipient recipient : recipients) {
            if (position - startPosition > 1 && System.nanoTime() - deadlineNanos > 0) {
                return -1;
            }
            recipient.offerBatch(batch, startPosition, offsets);
        }
        return position;
    }
}

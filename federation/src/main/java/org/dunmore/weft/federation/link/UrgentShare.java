package org.dunmore.weft.federation.link;

/** Limits urgent rooms to half of the bytes of a link or a connection while other gaps wait. Urgency can be a peer's claim. */
final class UrgentShare {
    /** By how much the urgent rooms are ahead of the other gaps that have waited. */
    private long leadBytes;

    /** Returns whether urgent rooms precede the other gaps now. Otherwise they follow them. */
    boolean isUrgentTurn() {
        return leadBytes == 0;
    }

    /** Records {@code byteCount} bytes at {@code priority}. {@code otherGapWaits} is whether a gap that is not urgent had bytes to send. */
    void recordBytes(Priority priority, int byteCount, boolean otherGapWaits) {
        leadBytes = otherGapWaits ? Math.max(0, leadBytes + (priority.isUrgent() ? byteCount : -byteCount)) : 0;
    }
}

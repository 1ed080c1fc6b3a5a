package org.dunmore.weft.federation.report;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/**
 * What a server reports of its own condition.
 *
 * @param backlogEventCount the events that peers have announced and not yet delivered
 * @param diskHoursLeft the time until a full disk refuses messages: 0 if it does, and {@link #MAX_DISK_HOURS} for that or more
 */
public record ServerHealth(long backlogEventCount, long diskFreeMebibytes, int diskHoursLeft, Damage damage) {
    public static final int MAX_DISK_HOURS = 365 * 24;

    /** How many recent findings of disk damage have each outcome. */
    public record Damage(int repaired, int damaged, int lost) {
        public static final Damage NONE = new Damage(0, 0, 0);
    }

    static ServerHealth read(ByteReader reader) {
        return new ServerHealth(
                reader.readVarlong(),
                reader.readVarlong(),
                reader.readVarint(MAX_DISK_HOURS, "disk hours"),
                new Damage(reader.readVarint(), reader.readVarint(), reader.readVarint()));
    }

    void write(ByteWriter writer) {
        writer.writeVarint(backlogEventCount).writeVarint(diskFreeMebibytes).writeVarint(diskHoursLeft);
        writer.writeVarint(damage.repaired).writeVarint(damage.damaged).writeVarint(damage.lost);
    }

    /** Returns whether a backlog, a full disk or damage has begun or ended since {@code former}. */
    boolean hasOtherConditions(ServerHealth former) {
        return (backlogEventCount == 0) != (former.backlogEventCount == 0)
                || (diskHoursLeft == 0) != (former.diskHoursLeft == 0)
                || !damage.equals(former.damage);
    }

    /** Returns whether a quantity differs by over a fifth from that of {@code former}. */
    boolean hasOtherQuantities(ServerHealth former) {
        return differsByFifth(backlogEventCount, former.backlogEventCount)
                || differsByFifth(diskFreeMebibytes, former.diskFreeMebibytes)
                || differsByFifth(diskHoursLeft, former.diskHoursLeft);
    }

    private static boolean differsByFifth(long first, long second) {
        return Math.abs(first - second) > Math.max(first, second) / 5;
    }
}

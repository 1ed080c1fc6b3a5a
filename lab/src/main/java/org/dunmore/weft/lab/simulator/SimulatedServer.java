package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.archive.ArchiveSettings;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.federation.salvage.SalvagedEvents;
import org.jspecify.annotations.Nullable;

/** A machine: its configuration, clock and disk, and the process that runs on it. Settings apply at the next start. */
public final class SimulatedServer {
    /** A copy of a disk, for {@link #restoreDisk}. */
    public static final class Snapshot {
        private final MemoryStore store;

        private Snapshot(MemoryStore store) {
            this.store = store;
        }
    }

    /** Applies from the next start. */
    long pageCacheBytes = PageCache.DEFAULT_MAX_BYTES;

    private final Simulation simulation;
    private final int index;
    private final String name;

    private ServerIdentity identity;
    private MemoryStore store = new MemoryStore();
    private @Nullable ServerProcess process;
    private @Nullable Function<ServerProcess, Protocol> protocolWrapper;
    private @Nullable List<SimulatedServer> seeds;
    private String site = "";
    private boolean metered;
    ArchiveSettings archiveSettings = ArchiveSettings.NONE;
    private boolean behindNat;
    private List<String> claimedAddresses = List.of();
    private List<String> deadAddresses = List.of();
    private boolean powered = true;
    private long clockSkewMillis;
    private int syncMillis = 2;
    private int sliceMillis = 1;
    private int workerCount;
    private double cpuCostFactor;

    SimulatedServer(Simulation simulation, int index) {
        this.simulation = simulation;
        this.index = index;
        name = "s" + index + ".weft.test";
        identity = Identities.getIdentity(name, 1);
    }

    public int getIndex() {
        return index;
    }

    public String getName() {
        return name;
    }

    public ServerIdentity getIdentity() {
        return identity;
    }

    public SimulatedUser getUser(String localpart) {
        return new SimulatedUser(simulation, this, "@" + localpart + ":" + name);
    }

    public void setSite(String site) {
        this.site = site;
    }

    /** Lists the address of {@code other} in this server's descriptor too, from the next start on. */
    public void claimAddress(SimulatedServer other) {
        claimedAddresses = List.of(other.getAddress());
    }

    /** Lists addresses that no server has before this server's own, from the next start on. */
    public void setDeadAddresses(List<String> addresses) {
        deadAddresses = addresses;
    }

    /** Applies from the next start. */
    public void setArchiveSettings(ArchiveSettings settings) {
        archiveSettings = settings;
    }

    public void setMetered(boolean metered) {
        this.metered = metered;
    }

    public void setBehindNat(boolean behindNat) {
        this.behindNat = behindNat;
    }

    /** Replaces the default seeds, which are the first three servers that are not behind NAT. */
    public void setSeeds(List<SimulatedServer> seeds) {
        this.seeds = seeds;
    }

    /** Puts a wrapper between the node and its driver at each start. The promises do not cover such a server. */
    public void setProtocolWrapper(Function<ServerProcess, Protocol> wrapper) {
        protocolWrapper = wrapper;
    }

    /** Sets the error of the wall clock, at once. */
    public void setClockSkewMillis(long clockSkewMillis) {
        this.clockSkewMillis = clockSkewMillis;
    }

    /** Sets the mean latency of a sync, at once. */
    public void setSyncMillis(int syncMillis) {
        this.syncMillis = syncMillis;
    }

    /** Sets the time that a poll with remaining work stands for, at once. */
    public void setSliceMillis(int sliceMillis) {
        this.sliceMillis = sliceMillis;
    }

    /** Sets the simulated time that work takes: 0, the default, for none, and 1 for that of one core. */
    public void setCpuCostFactor(double cpuCostFactor) {
        this.cpuCostFactor = cpuCostFactor;
    }

    public boolean isHonest() {
        return protocolWrapper == null;
    }

    public boolean isRunning() {
        return process != null;
    }

    public ServerProcess getProcess() {
        return requireNonNull(process, () -> name + " is not running");
    }

    public Node getNode() {
        return getProcess().getNode();
    }

    public @Nullable Room findRoom(RoomId roomId) {
        return getNode().getRooms().findRoom(roomId);
    }

    public Room getRoom(RoomId roomId) {
        return requireNonNull(findRoom(roomId), () -> name + " holds no event of " + roomId);
    }

    public boolean hasEvent(RoomId roomId, EventId eventId) {
        Room room = findRoom(roomId);
        return room != null && room.findPosition(eventId) >= 0;
    }

    /** Returns whether a local user is joined in this server's own current state. */
    public boolean isJoined(RoomId roomId) {
        Room room = findRoom(roomId);
        return room != null && room.getServers().getJoinedServers().contains(name);
    }

    public void start() {
        requireStopped();
        NodeSettings settings = new NodeSettings(
                behindNat
                        ? List.of()
                        : Stream.of(deadAddresses, List.of(getAddress()), claimedAddresses)
                                .flatMap(List::stream)
                                .toList(),
                site,
                metered,
                getSeeds().stream().map(SimulatedServer::getAddress).toList());
        powered = true;
        process = new ServerProcess(simulation, this, store, settings);
        simulation.checker.watchProcess(process);
        simulation.checker.erasures.watchProcess(process, simulation);
        process.start(protocolWrapper == null ? process.getNode() : protocolWrapper.apply(process));
    }

    /** Ends the process and loses unsynced writes. The kernel resets its connections and refuses new ones. */
    public void kill() {
        ServerProcess stoppedProcess = getProcess();
        stoppedProcess.stop(powered);
        store = stoppedProcess.disk.copyAfterCrash(simulation.getRandom());
        process = null;
    }

    /** Like {@link #kill}, but the machine answers no packet until the next start. */
    public void cutPower() {
        powered = false;
        kill();
    }

    /** Copies the disk as a crash at this moment would leave it. */
    public Snapshot takeSnapshot() {
        return new Snapshot(process == null ? store.copy() : process.disk.copyAfterCrash(simulation.getRandom()));
    }

    public void restoreDisk(Snapshot snapshot) {
        requireStopped();
        store = snapshot.store.copy();
        simulation.checker.recordDiskLoss(this);
    }

    /** Restores a snapshot as {@code weft restore} does, so that the server knows of the loss. */
    public void restoreBackup(Snapshot snapshot) {
        restoreDisk(snapshot);
        new DataLoss(DataLoss.Cause.RESTORED_BACKUP, simulation.getNowMillis()).writeTo(store);
    }

    /** Adds the events of {@code replaced} to the disk, as a rebuild does, or a restore over the previous data. */
    public void salvageEvents(Snapshot replaced) {
        requireStopped();
        SalvagedEvents.salvageEvents(replaced.store, store, getIdentity(), simulation.getNowMillis(), (_, _) -> {});
    }

    /** Adds the server log of {@code replaced} to the inbox, as a restore over the previous data does. */
    void salvageLog(Snapshot replaced) {
        requireStopped();
        LogInbox.copyRecords(replaced.store, getIdentity().signingKey(), writes -> writes.accept(store));
    }

    public void wipeDisk() {
        restoreDisk(new Snapshot(new MemoryStore()));
    }

    /** Like {@link #wipeDisk}, but the server knows of the loss at its start, as a real one does from its empty directory. */
    public void emptyDirectory() {
        wipeDisk();
        new DataLoss(DataLoss.Cause.EMPTY_DIRECTORY, simulation.getNowMillis()).writeTo(store);
    }

    /** Installs a key of the next generation. */
    public void replaceKey() {
        requireStopped();
        identity = Identities.getIdentity(name, identity.certificate().generation() + 1);
    }

    @Override
    public String toString() {
        return "s" + index;
    }

    String getAddress() {
        return name + ":8448";
    }

    List<SimulatedServer> getSeeds() {
        return seeds != null
                ? seeds
                : simulation.getServers().stream()
                        .filter(server -> !server.behindNat)
                        .limit(3)
                        .toList();
    }

    boolean isMetered() {
        return metered;
    }

    boolean isBehindNat() {
        return behindNat;
    }

    boolean isPowered() {
        return powered;
    }

    long getClockSkewMillis() {
        return clockSkewMillis;
    }

    double getCpuCostFactor() {
        return cpuCostFactor;
    }

    /** Sets how many packs this server hashes beside its event loop. */
    public void setWorkerCount(int workerCount) {
        this.workerCount = workerCount;
    }

    int getWorkerCount() {
        return workerCount;
    }

    int getSliceMillis() {
        return sliceMillis;
    }

    int getSyncMillis() {
        return syncMillis;
    }

    private void requireStopped() {
        if (process != null) {
            throw new IllegalStateException(name + " is running");
        }
    }
}

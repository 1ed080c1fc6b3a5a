package org.dunmore.weft.federation.report;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Report;
import org.dunmore.weft.federation.wire.ReportMessage;
import org.jspecify.annotations.Nullable;

/** The latest reports of one kind. The heap holds their headers, each with an index that lasts until the process ends. */
final class ReportStore {
    private final NodeContext context;
    private final PeerManager peers;
    private final Report.Kind kind;
    private final IntConsumer changeListener;
    private final List<Report.Header> headers = new ArrayList<>();
    private final Map<Report.Id, Integer> indexesById = new HashMap<>();
    private final Map<Report.Id, Report> unsavedReports = new HashMap<>();

    /** {@code changeListener} receives the index of each report that is put. */
    ReportStore(NodeContext context, PeerManager peers, Report.Kind kind, IntConsumer changeListener) {
        this.context = context;
        this.peers = peers;
        this.kind = kind;
        this.changeListener = changeListener;
        context.store().scanPrefix(kind.write(Table.REPORTS.startKey()).toByteArray(), (_, value) -> {
            indexReport(Report.read(kind, new ByteReader(value)));
            return true;
        });
    }

    Report.Kind getKind() {
        return kind;
    }

    int countReports() {
        return headers.size();
    }

    Report.Header getHeader(int index) {
        return headers.get(index);
    }

    /** Returns -1 if no report has {@code id}. */
    int findIndex(Report.Id id) {
        return indexesById.getOrDefault(id, -1);
    }

    Report.@Nullable Header findHeader(Report.Id id) {
        int index = findIndex(id);
        return index < 0 ? null : headers.get(index);
    }

    Report loadReport(int index) {
        Report.Id id = headers.get(index).id();
        Report report = unsavedReports.get(id);
        return report != null
                ? report
                : Report.read(
                        kind, new ByteReader(requireNonNull(context.store().get(createKey(id)))));
    }

    /** Returns the latest certificate of the origin of {@code id}, or null if its descriptor has not arrived. */
    @Nullable
    ServerCertificate findCertificate(Report.Id id) {
        Peer origin = peers.getDirectory().findPeerByNameHash(id.originHash());
        return origin == null ? null : peers.getDirectory().findCertificate(origin.getName());
    }

    /** Returns the certificate that {@code header} names, or null if it is unknown, replaced or revoked. */
    @Nullable
    ServerCertificate findSigner(Report.Header header) {
        ServerCertificate certificate = findCertificate(header.id());
        return certificate != null
                        && certificate.generation() == header.generation()
                        && peers.getDirectory().isCurrent(certificate)
                ? certificate
                : null;
    }

    static int getBucketIndex(Report.Id id) {
        return Math.floorMod(id.originHash() + id.partIndex(), ReportMessage.BUCKET_COUNT);
    }

    List<Integer> computeDigests() {
        int[] digests = new int[ReportMessage.BUCKET_COUNT];
        for (Report.Header header : headers) {
            byte[] fields = header.id()
                    .write(new ByteWriter())
                    .writeVarint(header.generation())
                    .writeVarint(header.version())
                    .writeInt(header.bodyHash())
                    .toByteArray();
            digests[getBucketIndex(header.id())] ^=
                    findSigner(header) == null ? 0 : ByteReader.getInt(Sha256.hash(fields), 0);
        }
        return Arrays.stream(digests).boxed().toList();
    }

    /** While the disk is full, status reports stay in the heap: one of them reports that disk. */
    boolean acceptsReports() {
        return kind == Report.Kind.STATUS || peers.isStorageAvailable();
    }

    /** Signs {@code body} unless the latest own report with {@code id}, which a peer may have returned, has it. */
    void publishBody(Report.Id id, byte[] body) {
        int index = findIndex(id);
        Report latest = index < 0 ? null : loadReport(index);
        int generation = context.identity().certificate().generation();
        if (latest == null || latest.generation() < generation) {
            putReport(Report.createSigned(kind, id, 1, body, context.identity()));
        } else if (latest.generation() == generation && !Arrays.equals(latest.body(), body)) {
            putReport(Report.createSigned(
                    kind, id, Math.min(latest.version(), Long.MAX_VALUE - 1) + 1, body, context.identity()));
        }
    }

    void putReport(Report report) {
        unsavedReports.put(report.id(), report);
        saveReports();
        changeListener.accept(indexReport(report));
    }

    void saveReports() {
        if (peers.isStorageAvailable()) {
            unsavedReports.forEach((id, report) -> context.store()
                    .put(createKey(id), report.write(new ByteWriter()).toByteArray()));
            unsavedReports.clear();
        }
    }

    private int indexReport(Report report) {
        int index = indexesById.computeIfAbsent(report.id(), _ -> headers.size());
        if (index == headers.size()) {
            headers.add(report.computeHeader());
        } else {
            headers.set(index, report.computeHeader());
        }
        return index;
    }

    private byte[] createKey(Report.Id id) {
        return id.write(kind.write(Table.REPORTS.startKey())).toByteArray();
    }
}

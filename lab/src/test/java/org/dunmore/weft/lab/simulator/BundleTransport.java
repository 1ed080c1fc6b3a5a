package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.federation.bundle.BundleExport;
import org.dunmore.weft.federation.bundle.BundleImport;

/** Exports and imports bundles on simulated servers. */
final class BundleTransport {
    private BundleTransport() {}

    /** Lets the writer sync and confirm its recent events, and returns the bundle's chunks. */
    static List<byte[]> exportBundle(Fixture fixture, int writerIndex, int recipientIndex, boolean wholeHistory) {
        SimulatedServer writer = fixture.getServer(writerIndex);
        SimulatedServer recipient = fixture.getServer(recipientIndex);
        fixture.simulation().runFor(2000);
        List<byte[]> chunks = new ArrayList<>();
        CompletableFuture<Void> result = new CompletableFuture<>();
        writer.getProcess().runTask(() -> {
            BundleExport export = writer.getNode()
                    .getBundles()
                    .startExport(
                            recipient.getName(),
                            recipient.getIdentity().certificate().encoded(),
                            wholeHistory);
            readChunks(export, chunks, result);
        });
        if (!result.isDone()) {
            fixture.simulation().awaitResult(result);
        }
        return chunks;
    }

    /** Like the admin API, repeats a read after the fetch of evicted history. */
    private static void readChunks(BundleExport export, List<byte[]> chunks, CompletableFuture<Void> result) {
        try {
            Stream.generate(export::readChunk).takeWhile(Objects::nonNull).forEach(chunks::add);
            result.complete(null);
        } catch (EvictedContentException e) {
            var _ = e.getFetch().thenAccept(isFetched -> {
                if (isFetched) {
                    readChunks(export, chunks, result);
                } else {
                    result.completeExceptionally(e);
                }
            });
        }
    }

    static BundleImport.Report importBundle(Fixture fixture, int recipientIndex, List<byte[]> chunks) {
        SimulatedServer recipient = fixture.getServer(recipientIndex);
        List<BundleImport.Report> reports = new ArrayList<>();
        recipient.getProcess().runTask(() -> {
            BundleImport bundle = recipient.getNode().getBundles().startImport();
            chunks.forEach(bundle::addBytes);
            while (bundle.runSlice()) {
                // Each call imports one slice.
            }
            reports.add(bundle.finishImport());
        });
        return reports.getFirst();
    }

    /** Transfers one bundle from {@code firstIndex} to {@code secondIndex}, and one in return. */
    static void exchangeBundles(Fixture fixture, int firstIndex, int secondIndex) {
        importBundle(fixture, secondIndex, exportBundle(fixture, firstIndex, secondIndex, false));
        importBundle(fixture, firstIndex, exportBundle(fixture, secondIndex, firstIndex, false));
    }
}

package org.dunmore.weft.federation.reconcile;

import java.util.concurrent.Semaphore;
import org.dunmore.weft.core.codec.TextModel;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.reconcile.PackCompactor.Coding;
import org.dunmore.weft.federation.wire.AbbreviatedPacks;
import org.dunmore.weft.federation.wire.DensePacks;
import org.dunmore.weft.federation.wire.LivePackCodec;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.ResumePoint;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/** Chooses how much CPU a server spends to shorten a pack for a slow link. See journal/slow-links.md. */
final class PackCompactor {
    /** Packs of one chunk with fewer events gain little. */
    private static final int MIN_EVENT_COUNT = PackSizes.MIN_TARGET_COUNT;

    /** At this many bytes a second, dense packs take a quarter of the sender's core and a fifth of the receiver's. */
    static final int MAX_DENSE_RATE = 500_000;

    /** At this many bytes a second, modeled packs take a quarter of a core at each end. */
    private static final int MAX_MODELED_RATE = 320_000;

    /** A modeled pack cannot be resumed, so a cut loses up to this much of a transfer. */
    private static final int MAX_MODELED_PACK_SECONDS = 2;

    /** At this many bytes a second, recompression takes an eighth of a core, and the CPU limits a heal before the link. */
    private static final int MAX_RECOMPRESSED_RATE = 2_000_000;

    /** Limits dense packs for all peers together to a quarter of a core. */
    private final TokenBucket denseBudget = new TokenBucket(250_000, 500_000);

    private final Semaphore modelPermits = new Semaphore(StreamModel.OUTBOUND_PERMIT_COUNT);

    /** The forms of a pack on a link. Each is shorter than the one before it. */
    enum Coding {
        STORED(0),
        RECOMPRESSED(64),
        DENSE(512),
        MODELED(768);

        private final int costPerKibibyte;

        Coding(int costPerKibibyte) {
            this.costPerKibibyte = costPerKibibyte;
        }

        /** Returns the cost of {@link #encodePack} in about microseconds. */
        long getCost(byte[] pack) {
            return (long) pack.length * costPerKibibyte / 1024;
        }

        /**
         * Returns this form of {@code pack}, or an earlier one of which the peer has the start. With {@code acceptsBinary},
         * encrypted texts get the binary form instead. With {@code abbreviates}, the result may be abbreviated. Thread-safe.
         */
        byte[] encodePack(
                byte[] pack,
                @Nullable ResumePoint resumePoint,
                @Nullable TextModel model,
                boolean acceptsBinary,
                boolean abbreviates) {
            Pack decoded = abbreviates && !LivePackCodec.isLivePack(pack) ? PackCodec.decode(pack) : null;
            byte[] form = pack;
            if (this != STORED && !isResumed(selectForm(form, decoded, resumePoint), resumePoint)) {
                form = PackCodec.recompress(pack);
                if (!isResumed(selectForm(form, decoded, resumePoint), resumePoint)) {
                    form = compactTexts(form, model, acceptsBinary);
                }
            }
            return selectForm(form, decoded, resumePoint);
        }

        private byte[] compactTexts(byte[] recompressed, @Nullable TextModel model, boolean acceptsBinary) {
            byte[] binary = acceptsBinary ? DensePacks.encodeBinaryPack(recompressed) : null;
            if (binary != null) {
                return binary;
            }
            return this == RECOMPRESSED ? recompressed : DensePacks.compactPack(recompressed, model);
        }

        /** Abbreviates {@code form} if {@code decoded} is given, unless the peer has the start of {@code form}. */
        private static byte[] selectForm(byte[] form, @Nullable Pack decoded, @Nullable ResumePoint resumePoint) {
            return decoded == null || isResumed(form, resumePoint)
                    ? form
                    : AbbreviatedPacks.abbreviatePack(form, decoded);
        }

        private static boolean isResumed(byte[] form, @Nullable ResumePoint resumePoint) {
            return resumePoint != null && resumePoint.isPrefixOf(form);
        }
    }

    /** {@code receiverKeepsUp} is false if the receiver's import is slower than the link. {@code model} is null unless the receiver accepts one. */
    Coding selectCoding(
            byte[] pack, int bytesPerSecond, boolean receiverKeepsUp, @Nullable StreamModel model, long now) {
        boolean small = PackCodec.readEventCount(pack) < MIN_EVENT_COUNT && pack.length <= PackChunk.MAX_BYTES;
        if (small || bytesPerSecond >= MAX_RECOMPRESSED_RATE) {
            return Coding.STORED;
        }
        if (bytesPerSecond >= MAX_DENSE_RATE || !receiverKeepsUp || denseBudget.getAvailableMillis(now) > now) {
            return Coding.RECOMPRESSED;
        }
        Coding coding = model != null
                        && bytesPerSecond < MAX_MODELED_RATE
                        && pack.length <= MAX_MODELED_PACK_SECONDS * bytesPerSecond
                        && model.acquirePermit()
                ? Coding.MODELED
                : Coding.DENSE;
        denseBudget.spendTokens(now, (double) coding.getCost(pack));
        return coding;
    }

    StreamModel createModel() {
        return new StreamModel(modelPermits);
    }
}

package org.dunmore.weft.federation.report;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Report;
import org.jspecify.annotations.Nullable;

/** Reads the stored user reports, and keeps this server's own equal to its latest list. */
final class UserReports implements UserDirectory {
    private static final int MAX_PUBLISHED_PARTS_PER_STEP = 16;

    final ReportTopic topic;

    private final long ownHash;
    private final BitSet uncheckedParts = new BitSet();
    private @Nullable List<List<ListedUser>> ownParts;

    UserReports(NodeContext context, PeerManager peers, long ownHash) {
        this.ownHash = ownHash;
        topic = new ReportTopic(context, peers, Report.Kind.USERS, this::checkIfOwn);
        IntStream.range(0, countParts()).forEach(this::checkIfOwn);
    }

    @Override
    public void publishUsers(List<ListedUser> users) {
        List<List<ListedUser>> formerParts = Objects.requireNonNullElse(ownParts, List.of());
        ownParts = UserLists.splitUsers(users);
        for (int partIndex = 0; partIndex < Math.max(formerParts.size(), ownParts.size()); partIndex++) {
            if (!getPart(formerParts, partIndex).equals(getPart(ownParts, partIndex))) {
                uncheckedParts.set(partIndex);
            }
        }
    }

    @Override
    public int countParts() {
        return topic.store.countReports();
    }

    @Override
    public void visitPart(int index, BiConsumer<String, String> visitor) {
        Report.Header header = topic.store.getHeader(index);
        ServerCertificate signer = topic.store.findSigner(header);
        if (signer == null || header.id().originHash() == ownHash) {
            return;
        }
        for (ListedUser user :
                UserLists.decodeBody(topic.store.loadReport(index).body())) {
            String userId = "@" + user.localpart() + ":" + signer.name();
            if (!user.localpart().contains(":") && Identifiers.isUserId(userId)) {
                visitor.accept(userId, user.displayName());
            }
        }
    }

    void publishChanges() {
        if (ownParts == null || uncheckedParts.isEmpty() || !topic.store.acceptsReports()) {
            return;
        }
        for (int partIndex :
                uncheckedParts.stream().limit(MAX_PUBLISHED_PARTS_PER_STEP).toArray()) {
            topic.store.publishBody(
                    new Report.Id(ownHash, partIndex), UserLists.encodeBody(getPart(ownParts, partIndex)));
            uncheckedParts.clear(partIndex);
        }
    }

    /** After a restore or a wipe, peers return own parts that this server must replace. */
    private void checkIfOwn(int index) {
        Report.Id id = topic.store.getHeader(index).id();
        if (id.originHash() == ownHash) {
            uncheckedParts.set(id.partIndex());
        }
    }

    private static List<ListedUser> getPart(List<List<ListedUser>> parts, int partIndex) {
        return partIndex < parts.size() ? parts.get(partIndex) : List.of();
    }
}

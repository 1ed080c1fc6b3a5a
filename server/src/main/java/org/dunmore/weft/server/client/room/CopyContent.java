package org.dunmore.weft.server.client.room;

import java.util.Set;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RetentionPolicies;
import org.dunmore.weft.core.view.Seals;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The content of a copy. Its author can have more rights than the original's sender, so it omits whatever would gain an effect by them.
 *
 * @param complete what a server with other local data may write
 * @param permitted what this server may write
 * @param unverifiedFileIds the files that {@code complete} cites, and whose citation by the original this server has not verified
 * @param omissionCount 0 if {@code permitted} equals {@code complete}
 */
record CopyContent(ObjectNode complete, ObjectNode permitted, Set<String> unverifiedFileIds, int omissionCount) {
    private static final String DEFAULT_ALGORITHM = "m.megolm.v1.aes-sha2";

    /** Returns the content of the copy of a setting or a seal. */
    static CopyContent createForSetting(ServerContext context, UpgradeLinks links, StateWrite original) {
        ObjectNode content = links.readContent(original.room(), original.event());
        switch (original.event().getType()) {
            case EventTypes.SEAL -> content.put(Seals.SEALED, original.isBanOrSeal());
            case EventTypes.ENCRYPTION -> {
                // An erased event lacks its algorithm, and its room is still encrypted.
                content = Contents.parseContent(original.getBody());
                content.putIfAbsent("algorithm", content.stringNode(DEFAULT_ALGORITHM));
            }
            case RetentionPolicies.EVENT_TYPE -> {
                if (RetentionPolicies.readLifetimeMillis(links.getView(original.room()), original.event()) == 0) {
                    content.remove(RetentionPolicies.MAX_LIFETIME);
                } else if (!RetentionPolicies.isEnforced(context.store(), original.room())
                        || RetentionPolicies.isIgnored(context.store(), original.room(), original.event())) {
                    return new CopyContent(content.without(CopyMark.PROPERTY), JsonFields.createObject(), Set.of(), 1);
                }
            }
            default -> {}
        }
        return omitUnverifiedFiles(context, original, content.without(CopyMark.PROPERTY));
    }

    /** @param isJoined whether {@code original} is an accepted invite. That is no longer state, so later members may not read its reason */
    static CopyContent createForMember(
            ServerContext context, UpgradeLinks links, StateWrite original, Membership membership, boolean isJoined) {
        ObjectNode content = membership == original.event().getMembership()
                ? links.readContent(original.room(), original.event()).retain("reason", "is_direct")
                : JsonFields.createObject();
        if (isJoined) {
            content.remove("reason");
        }
        return omitUnverifiedFiles(context, original, content.put("membership", membership.getJsonValue()));
    }

    static CopyContent createFromObject(ObjectNode content) {
        return new CopyContent(content, content, Set.of(), 0);
    }

    private static CopyContent omitUnverifiedFiles(ServerContext context, StateWrite original, ObjectNode content) {
        Set<String> fileIds = context.gateway()
                .listUnverifiedFiles(
                        original.room(), original.event().getPosition(), JsonFields.serializeValue(content));
        ObjectNode permitted = content.deepCopy();
        if (!fileIds.isEmpty()) {
            removeStrings(permitted, fileIds);
        }
        return new CopyContent(content, permitted, fileIds, fileIds.size());
    }

    /** Removes each string in {@code node} that contains one of {@code fileIds}. */
    static void removeStrings(JsonNode node, Set<String> fileIds) {
        node.forEach(child -> removeStrings(child, fileIds));
        if (node instanceof ObjectNode object) {
            object.removeIf(child -> containsFileId(child, fileIds));
        } else if (node instanceof ArrayNode array) {
            array.removeIf(child -> containsFileId(child, fileIds));
        }
    }

    private static boolean containsFileId(JsonNode node, Set<String> fileIds) {
        return node.isString() && fileIds.stream().anyMatch(node.stringValue()::contains);
    }
}

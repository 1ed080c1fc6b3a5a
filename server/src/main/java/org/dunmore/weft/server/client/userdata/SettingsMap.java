package org.dunmore.weft.server.client.userdata;

import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.push.PushRules;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The types of account data whose content holds several independent settings, which merge one by one. */
enum SettingsMap {
    TAGS("tags"),
    IGNORED_USERS("ignored_users"),
    DIRECT_ROOMS(null),
    PUSH_RULES(null);

    /** The property of the content that has the settings, or null for the whole content. */
    private final @Nullable String propertyName;

    SettingsMap(@Nullable String propertyName) {
        this.propertyName = propertyName;
    }

    /** Returns null if content of {@code type} is a single value. */
    static @Nullable SettingsMap findMap(String type) {
        return switch (type) {
            case AccountData.TAG_TYPE -> TAGS;
            case "m.ignored_user_list" -> IGNORED_USERS;
            case AccountData.DIRECT_TYPE -> DIRECT_ROOMS;
            case PushRules.EVENT_TYPE -> PUSH_RULES;
            default -> null;
        };
    }

    static String formatRuleName(String kind, String ruleId) {
        return kind + "/" + ruleId;
    }

    /** Returns the settings of {@code content} by name. */
    ObjectNode readSettings(ObjectNode content) {
        if (this == PUSH_RULES) {
            ObjectNode settings = JsonFields.createObject();
            content.forEachEntry((kind, rules) -> rules.forEach(rule -> settings.set(
                    formatRuleName(kind, rule.get(PushRules.RULE_ID).stringValue()), rule)));
            return settings;
        }
        if (propertyName == null) {
            return content;
        }
        return content.get(propertyName) instanceof ObjectNode settings ? settings : JsonFields.createObject();
    }

    /** Returns a copy of {@code content} that has only {@code settings}. */
    ObjectNode replaceSettings(ObjectNode content, ObjectNode settings) {
        if (this == PUSH_RULES) {
            ObjectNode rulesByKind = JsonFields.createObject();
            settings.forEachEntry((name, rule) -> rulesByKind
                    .withArrayProperty(name.substring(0, name.indexOf('/')))
                    .add(rule));
            return rulesByKind;
        }
        return propertyName == null ? settings : content.deepCopy().set(propertyName, settings);
    }
}

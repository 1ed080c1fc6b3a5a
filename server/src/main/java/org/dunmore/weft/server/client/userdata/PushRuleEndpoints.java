package org.dunmore.weft.server.client.userdata;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.push.PushRules;
import org.dunmore.weft.server.client.push.RuleKind;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads and edits a user's {@link PushRules}, which are stored as account data. */
public final class PushRuleEndpoints {
    private static final String RULE_PATH = "/pushrules/global/{kind}/{ruleId}";
    private static final String ENABLED = "enabled";
    private static final String ACTIONS = "actions";

    /** Limits the cost of one event. A condition on the room costs nothing, and does not count. */
    private static final int MAX_CONDITION_COUNT = 128;

    private final AccountData accountData;

    public PushRuleEndpoints(AccountData accountData) {
        this.accountData = accountData;
    }

    public void addRoutes(SessionRouter routes) {
        routes.addRoute(
                "GET", "/pushrules/", (_, session) -> Response.fromJson(Map.of("global", renderRuleSet(session))));
        routes.addRoute("GET", "/pushrules/global/", (_, session) -> Response.fromJson(renderRuleSet(session)));
        routes.addRoute("GET", RULE_PATH, (request, session) -> Response.fromJson(getRule(request, session)));
        routes.addWriteRoute(
                "PUT", RULE_PATH, (request, session) -> editRules(request, session, rules -> putRule(request, rules)));
        routes.addWriteRoute(
                "DELETE",
                RULE_PATH,
                (request, session) -> editRules(
                        request,
                        session,
                        rules -> rules.remove(getRuleIndex(rules, requireOwnId(request.getPathParameter("ruleId"))))));
        for (String property : List.of(ENABLED, ACTIONS)) {
            routes.addRoute(
                    "GET",
                    RULE_PATH + "/" + property,
                    (request, session) -> Response.fromJson(
                            Map.of(property, getRule(request, session).get(property))));
            routes.addWriteRoute(
                    "PUT", RULE_PATH + "/" + property, (request, session) -> putProperty(request, session, property));
        }
    }

    private ObjectNode renderRuleSet(Session session) {
        return PushRules.renderRuleSet(accountData.readPushRuleChanges(session.userId()), session.userId());
    }

    private JsonNode getRule(Request request, Session session) {
        JsonNode rules = renderRuleSet(session).get(parseKind(request).getJsonName());
        return rules.get(getRuleIndex(rules, request.getPathParameter("ruleId")));
    }

    private Response putProperty(Request request, Session session, String property) {
        String ruleId = getRule(request, session).get(PushRules.RULE_ID).stringValue();
        JsonNode value = JsonFields.parseBody(request).object().removeNulls().get(property);
        if (value == null) {
            throw MatrixException.createMissingParameterError(property);
        }
        return editRules(request, session, rules -> {
            ObjectNode rule = rules.path(PushRules.findRuleIndex(rules, ruleId)) instanceof ObjectNode stored
                    ? stored
                    : rules.addObject().put(PushRules.RULE_ID, ruleId);
            rule.set(property, value);
        });
    }

    /** A new rule gets the highest priority of its kind, and a replaced one keeps its own, unless the request names a neighbor. */
    private void putRule(Request request, ArrayNode rules) {
        String ruleId = requireOwnId(request.getPathParameter("ruleId"));
        ObjectNode body = JsonFields.parseBody(request).object().removeNulls();
        ObjectNode rule = switch (parseKind(request)) {
            case OVERRIDE, UNDERRIDE -> {
                body.putIfAbsent("conditions", body.arrayNode());
                yield body.retain(ACTIONS, "conditions");
            }
            case CONTENT -> body.retain(ACTIONS, "pattern");
            case ROOM, SENDER -> body.retain(ACTIONS);
        };
        int index = PushRules.findRuleIndex(rules, ruleId);
        rule.put(PushRules.RULE_ID, ruleId)
                .put("default", false)
                .put(ENABLED, index < 0 || rules.remove(index).get(ENABLED).booleanValue());
        String before = request.findQueryParameter("before");
        String after = request.findQueryParameter("after");
        if (before != null) {
            index = getRuleIndex(rules, requireOwnId(before));
        } else if (after != null) {
            index = getRuleIndex(rules, requireOwnId(after)) + 1;
        }
        rules.insert(Math.max(0, index), rule);
    }

    private Response editRules(Request request, Session session, Consumer<ArrayNode> editor) {
        ObjectNode changes = accountData.readPushRuleChanges(session.userId());
        editor.accept(changes.withArrayProperty(parseKind(request).getJsonName()));
        int conditionCount = new PushRules(changes, 0).countEventConditions();
        if (conditionCount > MAX_CONDITION_COUNT) {
            throw MatrixException.createTooLargeError("the enabled push rules would have " + conditionCount
                    + " conditions; the limit is " + MAX_CONDITION_COUNT);
        }
        accountData.storeEntry(
                session.userId(),
                AccountData.GLOBAL_SCOPE,
                PushRules.EVENT_TYPE,
                changes,
                SettingsMap.formatRuleName(parseKind(request).getJsonName(), request.getPathParameter("ruleId")));
        return Response.EMPTY_OBJECT;
    }

    private int getRuleIndex(JsonNode rules, String ruleId) {
        int index = PushRules.findRuleIndex(rules, ruleId);
        if (index < 0) {
            accountData.requireAllEntries();
            throw MatrixException.createNotFoundError("the user has no push rule " + ruleId + " of this kind");
        }
        return index;
    }

    private static String requireOwnId(String ruleId) {
        if (ruleId.isEmpty() || PushRules.isPredefinedId(ruleId) || ruleId.contains("/") || ruleId.contains("\\")) {
            throw MatrixException.createInvalidParameterError(
                    "the rule ID must not be empty, start with a dot, or have a slash or a backslash");
        }
        return JsonFields.requireMaxBytes("the rule ID", ruleId, Identifiers.MAX_BYTES);
    }

    private static RuleKind parseKind(Request request) {
        return RuleKind.parseKind(request.getPathParameter("kind"));
    }
}

import assert from "node:assert/strict";
import { test } from "node:test";
import { AuthorizationRules, authorizeRoot } from "../src/authorization.js";
import { parseValidContent } from "../src/content.js";
import { CREATE, JOIN_RULES, MEMBER, POWER_LEVELS, SEAL, THIRD_PARTY_INVITE } from "../src/event-types.js";

const MEMBERSHIPS = {
  ...{ "@creator:a": "join", "@cofounder:c": "join", "@moderator:b": "join", "@peer:d": "join", "@member:e": "join" },
  ...{ "@banned:e": "ban", "@invited:e": "invite", "@knocking:e": "knock" },
};
const USERS = { "@moderator:b": 50, "@peer:d": 50, "@absent:e": 40 };

/** `options` has `levels` (merged into the power levels), `joinRule`, `root` and `followsRootOnly`. */
function authorizeEvent(sender, type, stateKey, content, { levels, joinRule, root, followsRootOnly } = {}) {
  const rules = new AuthorizationRules("@creator:a", { additional_creators: ["@cofounder:c"], ...root });
  return rules.authorizeEvent({ sender, type, stateKey, content, followsRootOnly }, (lookupType, lookupKey) => {
    if (followsRootOnly) return undefined;
    if (lookupType === POWER_LEVELS) return { users: USERS, ...levels };
    if (lookupType === JOIN_RULES) return { join_rule: joinRule };
    return { membership: MEMBERSHIPS[lookupKey] };
  });
}

const setMembership = (sender, target, membership, options, extra) => [
  ...[sender, MEMBER, target],
  ...[{ membership, ...extra }, options],
];
const joinRoom = (user, joinRule, extra) => setMembership(user, user, "join", { joinRule }, extra);
const moderate = (target, membership, levels) => setMembership("@moderator:b", target, membership, { levels });
const setLevels = (content, levels) => ["@moderator:b", POWER_LEVELS, "", { users: USERS, ...content }, { levels }];
const setSeal = (stateKey, levels) => ["@moderator:b", SEAL, stateKey, {}, { levels }];
const sendMessage = (sender, options, type = "m.room.message") => [sender, type, null, {}, options];
const knock = (user, joinRule) => setMembership(user, user, "knock", { joinRule });

/** For each rule, an accepted event and a similar rejected event. */
const RULE_CASES = [
  ["1.1", ["@creator:a", "other", "", {}], ["@creator:a", CREATE, "", {}]],
  ["4", ...["@creator:a", "@member:e"].map((user) => sendMessage(user, { root: { "m.federate": false } }))],
  ["5.1 key", moderate("@new:e", "ban"), moderate("new", "ban")],
  ["5.1 membership", moderate("@new:e", "ban"), moderate("@new:e", "other")],
  ["5.2", joinRoom("@new:e", "public"), joinRoom("@new:e", "public", { join_authorised_via_users_server: null })],
  [
    "5.3.1",
    ...["@creator:a", "@cofounder:c"].map((user) => setMembership(user, user, "join", { followsRootOnly: true })),
  ],
  ["5.3.2 target", joinRoom("@new:e", "public"), setMembership("@creator:a", "@new:e", "join", { joinRule: "public" })],
  ["5.3.2 ban", joinRoom("@new:e", "public"), joinRoom("@banned:e", "public")],
  ["5.3.4 invite", joinRoom("@invited:e", "restricted"), joinRoom("@knocking:e", "restricted")],
  ["5.3.4 join rule", joinRoom("@invited:e", 7), joinRoom("@invited:e", "private")],
  [
    "5.4.1",
    moderate("@new:e", "invite"),
    setMembership("@creator:a", "@new:e", "invite", {}, { third_party_invite: 1 }),
  ],
  ["5.4.2 sender", moderate("@new:e", "invite"), setMembership("@absent:e", "@new:e", "invite")],
  ["5.4.2 joined", moderate("@knocking:e", "invite"), moderate("@member:e", "invite")],
  ["5.4.2 banned", moderate("@invited:e", "invite"), moderate("@banned:e", "invite")],
  ["5.4.3", ...[50, 51].map((invite) => moderate("@new:e", "invite", { invite }))],
  ["5.5.1", ...["@knocking:e", "@banned:e"].map((user) => setMembership(user, user, "leave"))],
  [
    "5.5.2",
    ...["@peer:d", "@absent:e"].map((user) => setMembership(user, "@member:e", "leave", { levels: { kick: 0 } })),
  ],
  ["5.5.3", ...["@member:e", "@banned:e"].map((user) => moderate(user, "leave", { ban: 51 }))],
  ["5.5.4 level", ...[50, 51].map((kick) => moderate("@member:e", "leave", { kick }))],
  ["5.5.4 target", moderate("@absent:e", "leave"), moderate("@peer:d", "leave")],
  ["5.6 level", ...[50, 51].map((ban) => moderate("@member:e", "ban", { ban }))],
  ["5.6 creators", ...["@peer:d", "@cofounder:c"].map((user) => setMembership("@creator:a", user, "ban"))],
  ["5.7 join rule", knock("@new:e", "knock_restricted"), knock("@new:e", "public")],
  ["5.7 membership", knock("@knocking:e", "knock"), knock("@invited:e", "knock")],
  ["6", sendMessage("@member:e"), sendMessage("@invited:e")],
  ["7", ...[0, 1].map((invite) => ["@member:e", THIRD_PARTY_INVITE, "token", {}, { levels: { invite } }])],
  ["8 state", ["@moderator:b", "m.room.topic", "", {}], ["@member:e", "m.room.topic", "", {}]],
  [
    "8 entry",
    ...[{ t: 0 }, {}].map((events) => sendMessage("@member:e", { levels: { events, events_default: 1 } }, "t")),
  ],
  [
    "8 inherited name",
    ...[0, 1].map((level) => sendMessage("@member:e", { levels: { events: {}, events_default: level } }, "valueOf")),
  ],
  ["9", ["@peer:d", "other", "@peer:d", {}], ["@peer:d", "other", "@member:e", {}]],
  ["10.1", setLevels({ ban: 1 }), setLevels({ ban: "1" })],
  ["10.2", setLevels({ notifications: { room: 1 } }), setLevels({ notifications: null })],
  ["10.3", ...["@new:e", "new"].map((user) => setLevels({ users: { ...USERS, [user]: 1 } }))],
  ["10.4", ...["@new:e", "@cofounder:c"].map((user) => setLevels({ users: { ...USERS, [user]: 1 } }))],
  ["10.6 old value", setLevels({ kick: 51 }, { kick: 51 }), setLevels({}, { kick: 51 })],
  ["10.6 new value", setLevels({ events: { t: 50 } }), setLevels({ events: { t: 51 } })],
  ["10.7", ...["@moderator:b", "@peer:d"].map((user) => setLevels({ users: { ...USERS, [user]: 0 } }))],
  ["10.8", ...[50, 51].map((level) => setLevels({ users: { ...USERS, "@member:e": level } }))],
  ["seal 1", setSeal("user:@member:e", { state_default: 99 }), setSeal("user:@member:e", { ban: 51 })],
  ["seal 2", setSeal("user:@absent:e"), setSeal("user:@peer:d")],
  ["seal 3 entry", setSeal("server:e"), setSeal("server:d")],
  ["seal 3 creator", setSeal("server:f:8448"), setSeal("server:c")],
  ["seal 3 default", ...[49, 50].map((level) => setSeal("server:e", { users_default: level }))],
  ["seal 4", setSeal("server:e"), setSeal("room:e")],
];

for (const [rule, accepted, rejected] of RULE_CASES) {
  test(`rule ${rule}`, () =>
    assert.deepEqual([authorizeEvent(...accepted), authorizeEvent(...rejected)], [true, false]));
}

test("rules 1.2 and 1.3", () => {
  assert.ok(authorizeRoot({}) && authorizeRoot({ room_version: "12", additional_creators: ["@a:b"] }));
  for (const value of [12, null, "11", ["a"]]) {
    assert.equal(authorizeRoot({ room_version: value }), false);
    assert.equal(authorizeRoot({ additional_creators: value }), false);
  }
});

test("valid content", () => {
  const createNested = (depth) => `{"a":${"[".repeat(depth - 1)}${"]".repeat(depth - 1)}}`;
  const valid = [' {"a":{"a":"a"},"b":["a","a"]}\n', '{"a":"\\ud83d\\ude00 \\"a\\":"}', createNested(64)];
  for (const text of valid) assert.deepEqual(parseValidContent(text), JSON.parse(text));
  const invalid = [null, "", "[]", "\ufeff{}", "{}{}", '{"a":1,"b":{},"\\u0061" :2}', '{"a":"\\ud83d"}', '{"a":1e309}'];
  for (const text of [...invalid, createNested(65), `{"a":0.${"0".repeat(99)}}`]) {
    assert.equal(parseValidContent(text), null, text);
  }
});

test("only plain literals in the safe range are integers", () => {
  const { numbers } = parseValidContent('{"numbers":[-0,9007199254740991,9007199254740992,1.0,1e2]}');
  assert.deepEqual(numbers.map(Number.isSafeInteger), [true, true, false, false, false]);
});

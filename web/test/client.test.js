// One process runs these files, so that they share a cluster and a browser. Each can also run alone.
import "./client/account.js";
import "./client/attachments.js";
import "./client/direct-rooms.js";
import "./client/membership.js";
import "./client/moderation.js";
import "./client/outbox.js";
import "./client/relations.js";
import "./client/rooms.js";
import "./client/search.js";
import "./client/timeline.js";
import "./client/upgrades.js";

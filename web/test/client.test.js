// One process runs these files, so that they share a cluster and a browser. Each can also run alone.
import "./client/account.js";
import "./client/moderation.js";
import "./client/outbox.js";
import "./client/rooms.js";
import "./client/timeline.js";
// This file removes the address of server 1, so it is last.
import "./client/status.js";

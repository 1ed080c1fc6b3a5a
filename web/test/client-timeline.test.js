// One process runs these files, so that they share a cluster and a browser. Each can also run alone.
import "./client/account.js";
import "./client/outbox.js";
import "./client/rooms.js";
import "./client/timeline.js";

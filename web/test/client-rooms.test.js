// One process runs these files, so that they share a cluster and a browser. Each can also run alone.
import "./client/direct-rooms.js";
import "./client/membership.js";
import "./client/moderation.js";
import "./client/upgrades.js";

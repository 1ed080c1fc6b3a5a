// One process runs these files, so that they share a cluster and a browser. Each can also run alone.
import "./client/alerts.js";
import "./client/attachments.js";
import "./client/composing.js";
import "./client/readers.js";
import "./client/relations.js";
import "./client/room-settings.js";
import "./client/search.js";

// One process runs these files, so that they share a cluster and a browser. Each can also run alone.
import "./client/attachments.js";
import "./client/relations.js";
import "./client/search.js";

/**
 * Users' reports of messages, rooms and users. The reporter's server stores each report for its operator, and sends a copy
 * through the mailbox to the servers of the room's moderators. A report is no room event, so ordinary members never get it.
 */
package org.dunmore.weft.server.client.abuse;

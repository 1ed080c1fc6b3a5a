package org.dunmore.weft.lab.cluster;

import java.net.URI;

/** How to reach one server from any host of the run. The URLs have no trailing slash. */
public record ServerEndpoint(int index, String name, URI clientUrl, URI adminUrl, String adminToken) {}

package org.dunmore.weft.core.auth;

/** An interned pair of event type and state key. The key of a user's member event also stands for that user. */
public record StateKey(int index, String type, String stateKey) {}

package org.dunmore.weft.core.graph;

/** A local event breaks an authorization rule. The message names the rule. */
public final class UnauthorizedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public UnauthorizedException(String message) {
        super(message, null, false, false);
    }
}

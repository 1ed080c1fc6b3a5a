package org.dunmore.weft.federation.reconcile;

/**
 * A pack that holds exactly the log positions from its cache key up to {@code endPosition}.
 *
 * @param divisible whether those positions have cut points inside, so that a smaller pack can be built
 */
record EncodedPack(byte[] bytes, int endPosition, boolean divisible) {
    int getRetainedBytes() {
        return bytes.length + 96;
    }
}

package org.dunmore.weft.lab.load;

/** The shape of a scenario's messages. */
public record Traffic(
        double roomZipf,
        double senderZipf,
        int medianBodyBytes,
        int p99BodyBytes,
        Text text,
        double stateChangePercent) {
    public enum Text {
        ENGLISH,
        MULTILINGUAL,
        RANDOM
    }
}

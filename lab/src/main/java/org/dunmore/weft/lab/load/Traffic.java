package org.dunmore.weft.lab.load;

/** The shape of a scenario's messages. {@code retractionPercent} is the share of redactions and seals in moderation. */
public record Traffic(
        double roomZipf,
        double senderZipf,
        int medianBodyBytes,
        int p99BodyBytes,
        Text text,
        double stateChangePercent,
        double retractionPercent) {
    public enum Text {
        ENGLISH,
        MULTILINGUAL,
        RANDOM,

        /** English bodies, which are sent as {@link MegolmContent}. */
        MEGOLM
    }
}

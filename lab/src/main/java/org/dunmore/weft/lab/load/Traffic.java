package org.dunmore.weft.lab.load;

/** The shape of a scenario's messages. {@code retractionPercent} is the share of redactions and seals in moderation. */
public record Traffic(
        double roomZipf,
        double senderZipf,
        int medianBodyBytes,
        int p99BodyBytes,
        Text text,
        double stateChangePercent,
        double retractionPercent,
        MessageMix.Shares mix) {
    public Traffic(
            double roomZipf,
            double senderZipf,
            int medianBodyBytes,
            int p99BodyBytes,
            Text text,
            double stateChangePercent,
            double retractionPercent) {
        this(
                roomZipf,
                senderZipf,
                medianBodyBytes,
                p99BodyBytes,
                text,
                stateChangePercent,
                retractionPercent,
                MessageMix.Shares.NONE);
    }

    public enum Text {
        ENGLISH,
        MULTILINGUAL,
        RANDOM,

        /** English bodies, which are sent as {@link MegolmContent}. */
        MEGOLM
    }
}

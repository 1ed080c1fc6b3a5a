package org.dunmore.weft.server.cli;

import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts a date in UTC, or a time with its offset, to milliseconds since the Unix epoch. */
final class TimeConverter implements ITypeConverter<Long> {
    static final String FORMATS = "2027-01-09 (UTC), 2027-01-09T14:30Z or 2027-01-09T17:30+03:00";

    @Override
    public Long convert(String text) {
        try {
            return (text.contains("T")
                            ? OffsetDateTime.parse(text)
                            : LocalDate.parse(text).atStartOfDay().atOffset(ZoneOffset.UTC))
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeParseException _) {
            throw new TypeConversionException("'" + text + "' is not a time such as " + FORMATS);
        }
    }
}

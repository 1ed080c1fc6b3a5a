package org.dunmore.weft.server.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.TextFiles;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/**
 * The users in a spreadsheet that was saved as CSV. Its header is the first row with a cell {@code username}.
 *
 * @param problems describes each row that may be no person, or that the spreadsheet has altered. A user ID is permanent
 */
record UserTable(List<Row> rows, List<String> ignoredColumns, List<String> problems) {
    private static final List<String> COLUMNS = List.of("username", "displayname", "password", "rooms");

    /** Captures the separator beside that cell, which depends on the spreadsheet's language. */
    private static final Pattern USERNAME_CELL =
            Pattern.compile("(?im)(?:^|([,;\\t]))[ \\xA0\"]*user[ _-]?name[ \\xA0\"]*(?:$|([,;\\t]))");

    private static final Pattern ROOM = Pattern.compile("(?U)[^\\s,;]+");

    /** What a spreadsheet saves for a failed formula, such as #N/A, #REF! or Err:502, and for a long number, such as 2.54712E+11. */
    private static final Pattern ALTERED_CELL = Pattern.compile(
            "(?i)#(N/?[ADV]|(DIV/0|NAME|NULL|NUM|REF|SPILL|VALUE)[!?]|#+)|Err:\\d+|\\d([.,]\\d+)?E\\+\\d+");

    private static final Pattern SUMMARY_LABEL = Pattern.compile("(sub-?)?totals?|sum|count");

    /** {@code number} counts from 1, as a spreadsheet does. An absent cell is empty. */
    record Row(int number, String username, String displayName, String password, List<String> rooms) {
        private boolean hasOnlyOneValue() {
            return Stream.of(username, displayName, password, String.join("", rooms))
                            .filter(cell -> !cell.isEmpty())
                            .count()
                    == 1;
        }
    }

    /** Throws {@link ConfigException} if the file is not such a table. */
    static UserTable readTable(Path file) {
        String text = TextFiles.read(file, "the user table");
        List<List<String>> records = USERNAME_CELL
                .matcher(text)
                .results()
                .findFirst()
                .map(cell -> parseRecords(file, text, getSeparator(cell)))
                .orElse(List.of());
        List<String> header = List.of();
        List<Row> rows = new ArrayList<>();
        List<String> problems = new ArrayList<>();
        for (int index = 0; index < records.size(); index++) {
            List<String> cells = records.get(index).stream()
                    .map(cell -> cell.replaceAll("(?U)^\\s+|\\s+$", ""))
                    .toList();
            if (!header.contains("username")) {
                header = normalizeNames(cells);
            } else if (normalizeNames(cells).contains("username")) {
                checkRepeatedHeader(index + 1, header, normalizeNames(cells), rows, problems);
            } else if (cells.stream().skip(header.size()).anyMatch(cell -> !cell.isEmpty())) {
                throw new ConfigException("%s, row %d: %d cells, but the header has %d"
                        .formatted(file, index + 1, cells.size(), header.size()));
            } else if (!String.join("", cells).isEmpty()) {
                rows.add(parseRow(index + 1, header, cells));
            }
        }
        if (!header.contains("username")) {
            throw new ConfigException(file + " has no header row with the column \"username\"");
        }
        for (String column : COLUMNS) {
            if (header.indexOf(column) != header.lastIndexOf(column)) {
                throw new ConfigException(file + " has two columns \"" + column + "\"");
            }
        }
        checkRows(rows, problems);
        return new UserTable(
                rows,
                header.stream()
                        .filter(name -> !name.isEmpty() && !COLUMNS.contains(name))
                        .toList(),
                problems);
    }

    private static List<String> normalizeNames(List<String> cells) {
        return cells.stream()
                .map(cell -> cell.toLowerCase(Locale.ROOT).replaceAll("(?U)[\\s_-]", ""))
                .toList();
    }

    /** Two sheets in one file repeat the header, and the second one may have a title like a username. */
    private static void checkRepeatedHeader(
            int number, List<String> header, List<String> names, List<Row> rows, List<String> problems) {
        if (!names.equals(header)) {
            problems.add("row " + number
                    + " is a header with other columns than the first; import each table from its own file");
        } else if (!rows.isEmpty() && rows.getLast().hasOnlyOneValue()) {
            problems.add(
                    "row %d may be the title of the header in row %d; delete that header, and the title if it is one"
                            .formatted(rows.getLast().number, number));
        }
    }

    private static void checkRows(List<Row> rows, List<String> problems) {
        for (Row row : rows) {
            if (SUMMARY_LABEL.matcher(row.username).matches()) {
                problems.add("row %d may be a summary; delete it, or use \"weft user add %s\" if it is a person"
                        .formatted(row.number, row.username));
            }
            Stream.of(row.username, row.displayName, row.password)
                    .filter(ALTERED_CELL.asMatchPredicate())
                    .forEach(cell -> problems.add(
                            "row %d has \"%s\", which a spreadsheet writes for a failed formula or a long number; format that cell as text, and enter it again"
                                    .formatted(row.number, cell)));
        }
    }

    private static char getSeparator(MatchResult cell) {
        String separator = cell.group(1) != null ? cell.group(1) : cell.group(2);
        return separator == null ? ',' : separator.charAt(0);
    }

    private static List<List<String>> parseRecords(Path file, String text, char separator) {
        try (MappingIterator<List<String>> records = CsvMapper.shared()
                .readerForListOf(String.class)
                .with(CsvSchema.emptySchema().withColumnSeparator(separator))
                .with(CsvReadFeature.WRAP_AS_ARRAY)
                .with(CsvReadFeature.TRIM_SPACES)
                .readValues(text)) {
            return records.readAll();
        } catch (JacksonException e) {
            throw new ConfigException(file + " is not valid CSV: " + e.getOriginalMessage(), e);
        }
    }

    private static Row parseRow(int number, List<String> header, List<String> cells) {
        UnaryOperator<String> getCell = column -> {
            int index = header.indexOf(column);
            return index >= 0 && index < cells.size() ? cells.get(index) : "";
        };
        return new Row(
                number,
                getCell.apply("username").toLowerCase(Locale.ROOT),
                getCell.apply("displayname"),
                getCell.apply("password"),
                ROOM.matcher(getCell.apply("rooms"))
                        .results()
                        .map(MatchResult::group)
                        .toList());
    }
}

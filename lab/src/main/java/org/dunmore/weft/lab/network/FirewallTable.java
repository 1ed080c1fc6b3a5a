package org.dunmore.weft.lab.network;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An nftables table with a byte counter named {@code counted}, and one for each server.
 *
 * @param commandPrefix selects the network namespace of the table
 */
record FirewallTable(List<String> commandPrefix, String name) {
    private static final Pattern CUT_COUNTER = Pattern.compile("counted \\{\\s*packets \\d+ bytes (\\d+)");
    private static final Pattern SERVER_COUNTER = Pattern.compile("server_(\\d+) \\{\\s*packets \\d+ bytes (\\d+)");

    private static final Pattern FLOW_COUNTER = Pattern.compile("flow_(\\d+) \\{\\s*packets \\d+ bytes (\\d+)");

    /** Defines base chains, among them an {@code input} chain. */
    void createTable(Set<Integer> serverIndexes, String chains) throws IOException {
        String counters = serverIndexes.stream()
                .map(index -> "counter server_" + index + " {}\n")
                .collect(Collectors.joining());
        runScript("create table ip %1$s\ntable ip %1$s {\n%2$s}\n".formatted(name, counters + chains));
    }

    /** Replaces the rules of the named chains, and zeroes the counter, in one transaction. */
    void replaceRules(Map<String, List<String>> rulesByChain) throws IOException {
        StringBuilder script = new StringBuilder();
        rulesByChain.keySet().forEach(chain -> script.append("flush chain ip %s %s\n".formatted(name, chain)));
        script.append("add counter ip %1$s counted\ndelete counter ip %1$s counted\nadd counter ip %1$s counted\n"
                .formatted(name));
        rulesByChain.forEach((chain, rules) ->
                rules.forEach(rule -> script.append("add rule ip %s %s %s\n".formatted(name, chain, rule))));
        runScript(script.toString());
    }

    /** Adds a counter for the packets of each of {@code flows} that the input chain accepts. */
    void addFlowCounters(List<Flow> flows, Function<Flow, Stream<String>> buildMatches) throws IOException {
        StringBuilder script =
                new StringBuilder("add chain ip %s flows { type filter hook input priority 2; }\n".formatted(name));
        for (int index = 0; index < flows.size(); index++) {
            script.append("add counter ip %s flow_%d\n".formatted(name, index));
            for (String match : Stream.of(flows.get(index))
                    .filter(flow -> !flow.sources().isEmpty())
                    .flatMap(buildMatches)
                    .toList()) {
                script.append("add rule ip %s flows %s counter name flow_%d\n".formatted(name, match, index));
            }
        }
        runScript(script.toString());
    }

    /** Returns rules for the input hook, where a drop is silent. In the output hook it is an error to the sender. */
    static List<String> buildInputRules(
            List<Flow> dropped, List<Flow> counted, Function<Flow, Stream<String>> buildMatches) {
        return Stream.concat(
                        dropped.stream().flatMap(buildMatches).map(match -> match + " drop"),
                        counted.stream().flatMap(buildMatches).map(match -> match + " counter name counted accept"))
                .toList();
    }

    static String formatSet(Set<Integer> serverIndexes, IntFunction<String> formatElement) {
        return serverIndexes.stream().map(formatElement::apply).collect(Collectors.joining(", ", "{ ", " }"));
    }

    /** Returns a map from {@code formatKey} to each server's counter, for a {@code counter name} statement. */
    static String formatCounterMap(Set<Integer> serverIndexes, IntFunction<String> formatKey) {
        return "map " + formatSet(serverIndexes, index -> formatKey.apply(index) + " : \"server_" + index + "\"");
    }

    long readCountedBytes() throws IOException {
        return Long.parseLong(findCounters(CUT_COUNTER).getFirst().group(1));
    }

    Map<Integer, Long> readServerBytes() throws IOException {
        return readIndexedCounters(SERVER_COUNTER);
    }

    Map<Integer, Long> readFlowBytes() throws IOException {
        return readIndexedCounters(FLOW_COUNTER);
    }

    private Map<Integer, Long> readIndexedCounters(Pattern pattern) throws IOException {
        return findCounters(pattern).stream()
                .collect(Collectors.toMap(
                        match -> Integer.valueOf(match.group(1)), match -> Long.valueOf(match.group(2))));
    }

    private List<MatchResult> findCounters(Pattern pattern) throws IOException {
        return pattern.matcher(runScript("list counters table ip " + name + "\n"))
                .results()
                .toList();
    }

    /** Deletes the table if it exists. */
    void deleteTable() throws IOException {
        runScript("add table ip %1$s\ndelete table ip %1$s\n".formatted(name));
    }

    private String runScript(String script) throws IOException {
        return Commands.runCommand(Commands.concatenateArguments(commandPrefix, List.of("nft", "-f", "-")), script);
    }
}

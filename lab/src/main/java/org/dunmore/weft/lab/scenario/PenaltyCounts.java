package org.dunmore.weft.lab.scenario;

import java.util.Collection;
import java.util.Collections;
import java.util.Locale;
import org.dunmore.weft.federation.admission.Penalty;
import tools.jackson.databind.node.ObjectNode;

/** The field {@code penalty_counts} of the reports of real and simulated runs. */
final class PenaltyCounts {
    private PenaltyCounts() {}

    /** {@code kinds} has one element for each penalty. */
    static void putCounts(ObjectNode report, Collection<Penalty.Kind> kinds) {
        ObjectNode counts = report.putObject("penalty_counts");
        for (Penalty.Kind kind : Penalty.Kind.values()) {
            counts.put(kind.name().toLowerCase(Locale.ROOT), Collections.frequency(kinds, kind));
        }
    }
}

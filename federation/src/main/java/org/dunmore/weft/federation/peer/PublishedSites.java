package org.dunmore.weft.federation.peer;

import java.util.HashMap;
import java.util.Map;

/** How many descriptors name each site. All servers with the same directory agree on it. */
public final class PublishedSites {
    private final Map<String, Integer> sizes = new HashMap<>();
    private int nonCampCount;
    private int classVersion;

    /** Returns 0 for an unknown {@code site}, and for the empty string, which names no site. */
    public int getSize(String site) {
        return sizes.getOrDefault(site, 0);
    }

    /** Returns the number of sites with more than {@link SiteMap#MAX_CAMP_SIZE} servers. */
    public int countNonCampSites() {
        return nonCampCount;
    }

    /** Returns a number that changes when a site becomes or ceases to be a camp, or changes its {@link #getSizeClass}. */
    public int getClassVersion() {
        return classVersion;
    }

    /** Returns a lower class for each doubling of {@code siteSize} from {@link SiteMap#MIN_LARGE_SITE_SIZE}. */
    public static int getSizeClass(int siteSize) {
        return Integer.numberOfLeadingZeros(siteSize / SiteMap.MIN_LARGE_SITE_SIZE);
    }

    /** Moves one server between sites, either of which may be the empty string. */
    void moveServer(String formerSite, String site) {
        if (!formerSite.equals(site)) {
            changeSize(formerSite, -1);
            changeSize(site, 1);
        }
    }

    private void changeSize(String site, int change) {
        if (site.isEmpty()) {
            return;
        }
        int formerSize = getSize(site);
        int size = formerSize + change;
        sizes.compute(site, (_, _) -> size == 0 ? null : size);
        int nonCampChange = Boolean.compare(size > SiteMap.MAX_CAMP_SIZE, formerSize > SiteMap.MAX_CAMP_SIZE);
        nonCampCount += nonCampChange;
        if (nonCampChange != 0 || getSizeClass(size) != getSizeClass(formerSize)) {
            classVersion++;
        }
    }
}

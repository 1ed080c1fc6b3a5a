package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.ByteStringList;
import org.dunmore.weft.core.collection.InternTable;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.collection.PagedIntArray;
import org.dunmore.weft.core.crypto.Sha256;

/**
 * Interns frontiers, in pages.
 *
 * <p>ID 0 is the empty frontier. An odd ID is a single state event and needs no record. Any other ID names a record
 * that lists the indexes of its elements. A <em>wide</em> frontier's record instead has a digest of that list and the
 * IDs of the frontiers that were merged, so no event adds more than a fixed number of bytes.
 *
 * <p>A <em>legacy</em> frontier precedes or follows a legacy event. The same elements before any other event have
 * another state, and so another ID, whose record may list a single element.
 */
final class FrontierTable {
    static final int MAX_LISTED_ELEMENTS = 160;

    /** Precedes the element count, which is never 0, in the record of a frontier that is not legacy. */
    private static final int CAUSAL_MARKER = 0;

    /** By record number, which is half of the ID less 1. */
    private final InternTable identities;

    private final ByteStringList inputLists;

    /** For each record, its newest element, or the complement of that if the frontier is wide. */
    private final PagedIntArray newestElements;

    private final BitSet causalFrontiers = new BitSet();

    FrontierTable(PageCache pages) {
        identities = new InternTable(pages);
        inputLists = new ByteStringList(pages);
        newestElements = new PagedIntArray(pages);
    }

    static int getSingleton(int eventIndex) {
        return 2 * eventIndex + 1;
    }

    static boolean isSingleton(int frontier) {
        return (frontier & 1) == 1;
    }

    static int getSingletonElement(int frontier) {
        return frontier >>> 1;
    }

    /** Returns whether {@code frontier} existed when there were {@code eventCount} events and that many records. */
    static boolean isBelow(int frontier, int eventCount, int recordCount) {
        return isSingleton(frontier) ? getSingletonElement(frontier) < eventCount : frontier <= 2 * recordCount;
    }

    int size() {
        return identities.getSize();
    }

    boolean isLegacy(int frontier) {
        return !causalFrontiers.get(frontier);
    }

    /** Registers the frontier after {@code event}, and replaces that of a rolled-back event with the same index. */
    void addSingleton(StateEvent event) {
        causalFrontiers.set(getSingleton(event.index), !event.isLegacy);
    }

    /** Returns the element with the greatest index. */
    int getNewestElement(int frontier) {
        if (isSingleton(frontier)) {
            return getSingletonElement(frontier);
        }
        int value = newestElements.getInt(getRecordNumber(frontier));
        return value < 0 ? ~value : value;
    }

    boolean isWide(int frontier) {
        return !isSingleton(frontier) && newestElements.getInt(getRecordNumber(frontier)) < 0;
    }

    /** Returns the elements, descending, of a frontier that is neither empty nor wide. */
    int[] getListedElements(int frontier) {
        if (isSingleton(frontier)) {
            return new int[] {getSingletonElement(frontier)};
        }
        ByteReader reader = new ByteReader(identities.getBytes(getRecordNumber(frontier)));
        int newest = reader.readVarint();
        int[] elements = new int[readElementCount(reader)];
        elements[0] = newest;
        for (int i = 1; i < elements.length; i++) {
            elements[i] = elements[i - 1] - reader.readVarint();
        }
        return elements;
    }

    /** Returns the frontiers whose merge first produced the wide {@code frontier}. */
    IntArrayList getInputs(int frontier) {
        ByteReader inputReader = new ByteReader(inputLists.getBytes(getRecordNumber(frontier)));
        IntArrayList inputs = new IntArrayList();
        while (inputReader.getRemaining() > 0) {
            inputs.add(inputReader.readVarint());
        }
        return inputs;
    }

    /** Returns the ID of the frontier of {@code elements}, which are descending and result from {@code inputs}. */
    int internFrontier(int[] elements, IntArrayList inputs, boolean isLegacy) {
        if (elements.length == 1 && isLegacy == isLegacy(getSingleton(elements[0]))) {
            return getSingleton(elements[0]);
        }
        boolean isWide = elements.length > MAX_LISTED_ELEMENTS;
        ByteWriter identity = new ByteWriter(elements.length + 16);
        identity.writeVarint(elements[0]);
        if (!isLegacy) {
            identity.writeVarint(CAUSAL_MARKER);
        }
        int headerLength = identity.writeVarint(elements.length).size();
        for (int i = 1; i < elements.length; i++) {
            identity.writeVarint(elements[i - 1] - elements[i]);
        }
        if (isWide) {
            byte[] listing = identity.toByteArray();
            identity.clear();
            identity.writeBytes(listing, 0, headerLength).writeBytes(Sha256.hash(listing));
        }
        byte[] identityBytes = identity.toByteArray();
        int existing = identities.findNumber(identityBytes);
        if (existing != InternTable.ABSENT) {
            return 2 * (existing + 1);
        }
        ByteWriter inputList = new ByteWriter(0);
        if (isWide) {
            inputs.forEach(inputList::writeVarint);
        }
        addRecord(identityBytes, inputList.toByteArray());
        return 2 * size();
    }

    /** Removes the records after the first {@code size}. */
    void truncate(int size) {
        identities.truncate(size);
        inputLists.truncate(size);
        newestElements.truncate(size);
    }

    /** Writes the records after the first {@code startCount}. */
    void writeRecords(int startCount, ByteWriter writer) {
        ByteWriter section = new ByteWriter();
        for (int number = startCount; number < size(); number++) {
            section.writeSizedBytes(identities.getBytes(number)).writeSizedBytes(inputLists.getBytes(number));
        }
        writer.writeSizedBytes(section.toByteArray());
    }

    /** Appends the records that {@link #writeRecords} wrote. */
    void readRecords(ByteReader reader) {
        ByteReader section = reader.readSection();
        while (section.getRemaining() > 0) {
            addRecord(section.readBytes(section.readVarint()), section.readBytes(section.readVarint()));
        }
    }

    private void addRecord(byte[] identityBytes, byte[] inputList) {
        identities.indexString(identities.addString(identityBytes), identityBytes);
        inputLists.addBytes(inputList);
        ByteReader header = new ByteReader(identityBytes);
        int newest = header.readVarint();
        int value = header.readVarint();
        causalFrontiers.set(2 * size(), value == CAUSAL_MARKER);
        int elementCount = value == CAUSAL_MARKER ? header.readVarint() : value;
        newestElements.addInt(elementCount > MAX_LISTED_ELEMENTS ? ~newest : newest);
    }

    private static int readElementCount(ByteReader reader) {
        int value = reader.readVarint();
        return value == CAUSAL_MARKER ? reader.readVarint() : value;
    }

    private static int getRecordNumber(int frontier) {
        return frontier / 2 - 1;
    }
}

/**
 * The messages between servers, and the encodings of messages and packs (docs/spec/protocol.md).
 *
 * <p>Invariants: a decoder returns a value within the protocol's limits or throws {@code MalformedDataException}, for any
 * input. Every form of a pack decodes to the same events, byte for byte, and only the columnar form is stored or put in a
 * bundle. A live pack depends on the receiver's log, so its failure proves nothing about its sender.
 */
package org.dunmore.weft.federation.wire;

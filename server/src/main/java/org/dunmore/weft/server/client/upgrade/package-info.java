/**
 * Replaces a room with a new, separate one (docs/reference/upgrades.md). {@link org.dunmore.weft.server.client.upgrade.RoomUpgrades} creates the
 * replacement and writes the tombstone. {@code MigrationScheduler} then runs each server's part for each tombstone: {@code SnapshotCopier}
 * on the upgrader's server, {@code RoomMigration} for the local members and addresses, and {@code ChangeRepeater} for concurrent changes.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>No verdict or state of one room depends on the other. Each copy is an ordinary event under the replacement's rules.
 *   <li>The snapshot is copied once, and only to keys that the replacement has never had.
 *   <li>A concurrent restriction or invite is repeated at most once, and only by its own sender. Otherwise moderators get a notice.
 *   <li>No copy is revised or undone, and nothing is copied to the old room.
 *   <li>The pending work is a function of the stored rooms and the records of finished work, so a restart, a restore and a heal are one case.
 * </ul>
 */
package org.dunmore.weft.server.client.upgrade;

package org.dunmore.weft.core.serverlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConsumedChunksTest {
    @Test
    @ExpectedToFail(value = "a rebuild drops CONSUMED_CHUNKS", withExceptions = AssertionError.class)
    void acknowledgedMessageStaysDeletedAfterARebuildThatLosesNoRow() {
        SigningKey signingKey = SigningKey.generate();
        ServerIdentity identity = new ServerIdentity(
                new CertificateAuthority(SigningKey.generate())
                        .issueCertificate("camp.test", signingKey.getPublicKey(), 1),
                signingKey);
        MemoryStore disk = new MemoryStore();
        ReplicatedStore store = new ReplicatedStore(disk, identity, false, () -> 1);
        byte[] key = Table.DEVICE_INBOXES.createKey(0);
        store.put(key, new byte[1]);
        RecordId id = store.getCipher().computeRecordId(key);
        LogRecord staleRecord = store.getCipher().openRecord(id, store.sealRecord(id));
        store.delete(key);
        MemoryStore rebuiltDisk = new MemoryStore();
        Stream.of(Table.values())
                .filter(table -> table.getKind().isCopiedByRebuild())
                .forEach(table -> disk.copyTable(table, rebuiltDisk));

        new ReplicatedStore(rebuiltDisk, identity, true, () -> 2).mergeRecord(staleRecord);

        assertThat(rebuiltDisk.get(key)).isNull();
    }
}

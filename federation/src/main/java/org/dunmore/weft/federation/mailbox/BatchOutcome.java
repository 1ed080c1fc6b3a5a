package org.dunmore.weft.federation.mailbox;

import org.dunmore.weft.federation.wire.MailboxMessage.BatchResult;

/** What a server has done with a batch. */
enum BatchOutcome {
    NEW(BatchResult.STORED),
    DUPLICATE(BatchResult.STORED),
    UNUSABLE(BatchResult.UNUSABLE),
    DEFERRED(BatchResult.RETRY),
    AFTER_LOSS(BatchResult.REPEAT);

    final BatchResult result;

    BatchOutcome(BatchResult result) {
        this.result = result;
    }
}

package org.dunmore.weft.server.client.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AutoSealTest extends TwoServerRoom {
    @BeforeEach
    void banBob() {
        creator.setMembership(room, bob, "ban");
        west.handOverMillis = 0;
    }

    @Test
    void sealsOnlyForAMessageThatArrivesAMinuteAfterTheHandOver() {
        west.advanceSeconds(58);
        sendFromBob("in time");
        west.advanceSeconds(30);
        sendFromBob("evasion");
        sendFromBob("void");

        assertThat(alice.readTexts(room)).containsExactly("in time", "evasion");
    }

    @Test
    void doesNotSealWithoutAHandOver() {
        west.handOverMillis = -1;
        west.advanceSeconds(600);
        sendFromBob("first");
        sendFromBob("second");

        assertThat(alice.readTexts(room)).containsExactly("first", "second");
    }

    @Test
    void defersDuringACatchUpButNotIndefinitely() {
        west.pendingEventCount = 50_000;
        west.advanceSeconds(70);
        sendFromBob("first");
        sendFromBob("second");
        west.advanceSeconds(600);
        sendFromBob("void");

        assertThat(alice.readTexts(room)).containsExactly("first", "second");
    }

    @Test
    void doesNotRepeatASealThatAModeratorLifted() {
        west.advanceSeconds(70);
        sendFromBob("first");
        creator.setSeal(room, "user:" + bob.id(), false);
        sendFromBob("second");
        sendFromBob("third");

        assertThat(alice.readTexts(room)).containsExactly("first", "second", "third");
    }

    @Test
    void liftsItsSealAfterAnUnban() {
        west.advanceSeconds(70);
        sendFromBob("evasion");
        creator.setMembership(room, bob, "leave");
        west.advanceSeconds(1);
        heal();
        bob.join(room);
        sendFromBob("returned");

        assertThat(alice.readTexts(room)).containsExactly("evasion", "returned");
    }

    private void sendFromBob(String text) {
        bob.sendText(room, text);
        west.pullFrom(east, room);
        west.advanceSeconds(1);
    }
}

package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The acceptance of power levels events in {@code RoomVersion.WEFT_2}. */
class RegisterDeltaTest {
    private static final String SENDER = "@sender:a";

    private final TestRoom room = TestRoom.createPublicRoom(RoomVersion.WEFT_2, Event.CURRENT_FORMAT, SENDER, "@low:a");

    RegisterDeltaTest() {
        room.setPowerLevels("{'users':{'@sender:a':50,'@equal:a':50,'@low:a':10},'ban':75,'events':{'high':75}}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'other':'ignored'}                          |
            {'users':{'@equal:a':50,'@low:a':50},'ban':75} |
            {'users':{'@sender:a':null,'@absent:a':null}}  |
            {'users_default':50,'notifications':{'room':0}} |
            {'users':{'@low:a':51}}                      | raise a user above their own level
            {'users':{'@equal:a':null}}                  | @equal:a
            {'users':{'@sender:a':51}}                   | @sender:a
            {'users_default':51}                         | users_default
            {'ban':null}                                 | own level: ban
            {'events':{'high':0}}                        | own level: high
            {'users':{'@creator:home':null}}             | must not list the room creator
            {'users':{'name':0}}                         | not a valid user ID
            {'users':null}                               | users is not an object
            {'kick':'0'}                                 | not an integer
            """)
    void checksEachChangedEntry(String content, String expectedViolation) {
        String violation = room.findViolation(TestEvents.createBody(SENDER, EventTypes.POWER_LEVELS, "", content));

        if (expectedViolation == null) {
            assertThat(violation).isNull();
        } else {
            assertThat(violation).contains(expectedViolation);
        }
    }

    @Test
    void removedEntryFollowsTheDefaultAndUnlistedEntriesStay() {
        room.setPowerLevels("{'users':{'@low:a':null},'events_default':5}");
        EventBody message = TestEvents.createBody("@low:a", EventTypes.MESSAGE, null, "{}");
        assertThat(room.findViolation(message)).contains("power level");

        room.setPowerLevels("{'users_default':20}");
        room.commitAndReload();

        assertThat(room.findViolation(message)).isNull();
        assertThat(room.getState().getPowerLevels().getUserLevel("@low:a")).isEqualTo(20);
        assertThat(room.getState().getPowerLevels().getBanLevel()).isEqualTo(75);
    }

    @Test
    void refusesEntriesBeyondTheSizeLimit() {
        String longName = "x".repeat(60_000);
        for (int index = 0; index < 4; index++) {
            room.setPowerLevels("{'events':{'" + longName + index + "':0}}");
        }

        assertThat(room.findViolation(TestEvents.createBody(
                        SENDER, EventTypes.POWER_LEVELS, "", "{'events':{'" + longName + "':0}}")))
                .contains("cannot exceed 262144 bytes");
    }
}

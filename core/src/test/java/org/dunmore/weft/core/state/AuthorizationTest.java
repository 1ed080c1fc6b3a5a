package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestEvents.createMemberBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One case for each rule of docs/spec/permissions.md. A row's last column is part of the violation, or empty. */
class AuthorizationTest {
    private static final String LEVELS = "{'users':{'@mod:east':50,'@peer:west':50,'@kicker:east':30,'@muted:east':-1},"
            + "'kick':30,'invite':10,'redact':75,'events':{'open':0,'high':75},'notifications':{'room':75}}";

    private final TestRoom room = TestRoom.createPublicRoom(
            "@mod:east", "@peer:west", "@kicker:east", "@muted:east", "@user:south", "@left:south");

    @BeforeEach
    void populateRoom() {
        room.setPowerLevels(LEVELS);
        room.setMembership("@left:south", "@left:south", "leave");
        room.setMembership(CREATOR, "@invited:south", "invite");
        room.setMembership(CREATOR, "@banned:south", "ban");
        room.setJoinRule("knock");
        room.setMembership("@knocking:south", "@knocking:south", "knock");
        room.commitAndReload();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {}                                   |
            {'room_version':'12'}                |
            {'room_version':'11'}                | room_version
            {'room_version':12}                  | room_version
            {'additional_creators':['@a:b']}     |
            {'additional_creators':'@a:b'}       | not an array
            {'additional_creators':['a']}        | not a valid user ID
            {'additional_creators':[1]}          | not a valid user ID
            []                                   | JSON object
            """)
    void checksCreateEvent(String content, String expected) {
        assertViolation(new TestRoom().findViolation(createBody(CREATOR, EventTypes.CREATE, "", content)), expected);
    }

    @Test
    void requiresAcceptedCreateEvent() {
        assertViolation(new TestRoom().findViolation(createMemberBody(CREATOR, CREATOR, "join")), "no accepted");
        assertViolation(new TestRoom().findViolation(createBody("x", EventTypes.CREATE, "", "{}")), "valid user ID");
    }

    @Test
    void allowsOnlyCreateSenderToJoinFirst() {
        TestRoom newRoom = new TestRoom();
        newRoom.acceptEvent(createBody(CREATOR, EventTypes.CREATE, "", "{'additional_creators':['@second:home']}"));
        assertViolation(newRoom.findViolation(createMemberBody("@second:home", "@second:home", "join")), "invite");
        assertViolation(newRoom.findViolation(createMemberBody("@second:home", CREATOR, "join")), "another user");
        newRoom.setMembership(CREATOR, CREATOR, "join");
        newRoom.setMembership(CREATOR, CREATOR, "leave");
        assertViolation(newRoom.findViolation(createMemberBody(CREATOR, CREATOR, "join")), "invite");
    }

    @Test
    void givesAdditionalCreatorsInfiniteLevel() {
        TestRoom newRoom = new TestRoom();
        newRoom.acceptEvent(createBody(CREATOR, EventTypes.CREATE, "", "{'additional_creators':['@second:home']}"));
        newRoom.setMembership(CREATOR, CREATOR, "join");
        newRoom.setPowerLevels("{}");
        newRoom.commitAndReload();
        assertThat(newRoom.getState().getPowerLevels().getUserLevel("@second:home"))
                .isEqualTo(PowerLevels.INFINITE);
        assertViolation(newRoom.findViolation(createMemberBody(CREATOR, "@second:home", "ban")), "target");
        assertViolation(
                newRoom.findViolation(createBody(CREATOR, EventTypes.POWER_LEVELS, "", "{'users':{'@second:home':1}}")),
                "creator");
    }

    @Test
    void keepsOtherServersOutOfUnfederatedRoom() {
        TestRoom newRoom = new TestRoom();
        newRoom.acceptEvent(createBody(CREATOR, EventTypes.CREATE, "", "{'m.federate':false}"));
        newRoom.setMembership(CREATOR, CREATOR, "join");
        newRoom.setJoinRule("public");
        newRoom.commitAndReload();
        newRoom.setMembership("@a:home", "@a:home", "join");
        assertViolation(newRoom.findViolation(createMemberBody("@a:east", "@a:east", "join")), "m.federate");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            public           | @new:south      | @new:south      | join   |
            public           | @mod:east       | @new:south      | join   | another user
            public           | @banned:south   | @banned:south   | join   | banned
            invite           | @invited:south  | @invited:south  | join   |
            invite           | @user:south     | @user:south     | join   |
            invite           | @left:south     | @left:south     | join   | requires an invite
            knock            | @invited:south  | @invited:south  | join   |
            knock            | @knocking:south | @knocking:south | join   | requires an invite
            restricted       | @invited:south  | @invited:south  | join   |
            restricted       | @new:south      | @new:south      | join   | requires an invite
            knock_restricted | @user:south     | @user:south     | join   |
            unknown          | @invited:south  | @invited:south  | join   | permits no joins
            invite           | @mod:east       | @new:south      | invite |
            invite           | @left:south     | @new:south      | invite | not joined
            invite           | @mod:east       | @user:south     | invite | already joined
            invite           | @mod:east       | @banned:south   | invite | banned
            invite           | @user:south     | @new:south      | invite | invite level
            invite           | @mod:east       | new             | invite | valid user ID
            invite           | @user:south     | @user:south     | leave  |
            invite           | @invited:south  | @invited:south  | leave  |
            invite           | @knocking:south | @knocking:south | leave  |
            invite           | @banned:south   | @banned:south   | leave  | cannot leave
            invite           | @left:south     | @left:south     | leave  | cannot leave
            invite           | @left:south     | @user:south     | leave  | not joined
            invite           | @kicker:east    | @user:south     | leave  |
            invite           | @kicker:east    | @banned:south   | leave  | ban level
            invite           | @mod:east       | @banned:south   | leave  |
            invite           | @user:south     | @muted:east     | leave  | kick level
            invite           | @mod:east       | @peer:west      | leave  | exceed
            invite           | @mod:east       | @user:south     | ban    |
            invite           | @left:south     | @user:south     | ban    | not joined
            invite           | @kicker:east    | @user:south     | ban    | ban level
            invite           | @mod:east       | @peer:west      | ban    | exceed
            invite           | @mod:east       | @creator:home   | ban    | exceed
            knock            | @new:south      | @new:south      | knock  |
            knock_restricted | @left:south     | @left:south     | knock  |
            public           | @new:south      | @new:south      | knock  | knocking
            knock            | @mod:east       | @new:south      | knock  | another user
            knock            | @banned:south   | @banned:south   | knock  | banned
            knock            | @invited:south  | @invited:south  | knock  | already
            knock            | @user:south     | @user:south     | knock  | already
            public           | @user:south     | @user:south     | none   | membership is not
            """)
    void checksMembership(String joinRule, String sender, String target, String membership, String expected) {
        room.setJoinRule(joinRule);
        assertViolation(room.findViolation(createMemberBody(sender, target, membership)), expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            @mod:east    | m.room.create             | ``          | {}       | first event
            @mod:east    | m.room.create             |             | {}       | first event
            @mod:east    | m.room.member             |             | {}       | requires a state_key
            @mod:east    | m.room.member             | @mod:east   | {}       | membership is not
            @mod:east    | m.room.member | @mod:east | {'membership':'join','join_authorised_via_users_server':1} | not supported
            @mod:east    | m.room.member | @new:east | {'membership':'invite','third_party_invite':{}} | not supported
            @user:south  | m.room.message            |             | not JSON |
            @left:south  | m.room.message            |             | {}       | not joined
            @new:south   | m.room.message            |             | {}       | not joined
            @muted:east  | m.room.message            |             | {}       | level
            @mod:east    | high                      |             | {}       | level
            @user:south  | m.room.redaction          |             | {}       |
            @user:south  | m.room.power_levels       |             | not JSON |
            @left:south  | open                      | ``          | {}       | not joined
            @user:south  | open                      | ``          | {}       |
            @user:south  | open                      | ``          | not JSON | JSON object
            @user:south  | m.room.topic              | ``          | {}       | level
            @mod:east    | m.room.topic              | ``          | {}       |
            @mod:east    | open                      | @mod:east   | {}       |
            @mod:east    | open                      | @peer:west  | {}       | must equal the sender
            @mod:east    | m.room.power_levels       | other       | {'ban':'x'} |
            @kicker:east | m.room.third_party_invite | @token      | {}       |
            @user:south  | m.room.third_party_invite | token       | {}       | level
            @user:south  | m.room.third_party_invite |             | {}       | level
            """)
    void checksOtherEvents(String sender, String type, String stateKey, String content, String expected) {
        assertViolation(room.findViolation(createBody(sender, type, stateKey, content)), expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'kick':30          | 'kick':'30'                | not an integer
            'kick':30          | 'kick':30.0                | not an integer
            'kick':30          | 'kick':-9007199254740991   |
            'kick':30          | 'kick':-9007199254740992   | not an integer
            'open':0           | 'open':null                | not an integer
            {'room':75}        | []                         | not an object
            '@muted:east'      | 'muted'                    | valid user ID
            '@muted:east'      | '@creator:home'            | creator
            'kick':30          | 'kick':50                  |
            'kick':30          | 'kick':51                  | required or default
            'kick':30          | 'kick':30,'ban':51         | required or default
            'redact':75        | 'redact':50                | required or default
            'redact':75        | 'other':75                 | required or default
            'open':0           | 'new':50                   |
            'open':0           | 'open':51                  | required or default
            'high':75          | 'high':50                  | required or default
            {'room':75}        | {}                         | required or default
            {'room':75}        | {'room':75,'new':51}       | required or default
            '@kicker:east':30  | '@new:east':50             |
            '@kicker:east':30  | '@kicker:east':51          | raise a user
            '@peer:west':50    | '@peer:west':0             | another user
            '@peer:west':50    | '@new:west':0              | another user
            '@mod:east':50     | '@mod:east':0              |
            '@mod:east':50     | '@mod:east':51             | raise a user
            """)
    void checksPowerLevelChange(String oldText, String newText, String expected) {
        String content = LEVELS.replace(oldText, newText);
        assertViolation(room.findViolation(createBody("@mod:east", EventTypes.POWER_LEVELS, "", content)), expected);
    }

    @Test
    void appliesDefaultsWithoutPowerLevels() {
        TestRoom newRoom = TestRoom.createPublicRoom("@a:east");
        newRoom.setMembership("@a:east", "@b:east", "invite");
        assertViolation(newRoom.findViolation(createBody("@a:east", EventTypes.POWER_LEVELS, "", "{}")), "level");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            @mod:east     | user:@user:south   |
            @mod:east     | user:@peer:west    | exceed
            @kicker:east  | user:@user:south   | ban level
            @left:south   | user:@user:south   | not joined
            @mod:east     | user:south         | valid user ID
            @mod:east     | server:south       |
            @mod:east     | server:west        | exceed
            @mod:east     | server:east        | exceed
            @mod:east     | server:home        | exceed
            @creator:home | server:west        |
            @mod:east     | server:Not A Name  | state_key
            @mod:east     | @mod:east          | state_key
            """)
    void checksSeal(String sender, String stateKey, String expected) {
        assertViolation(room.findViolation(createBody(sender, EventTypes.SEAL, stateKey, "{}")), expected);
    }

    @Test
    void requiresServerSealToExceedDefaultLevel() {
        room.setPowerLevels("{'users_default':50}");
        assertViolation(room.findViolation(createBody("@mod:east", EventTypes.SEAL, "server:south", "{}")), "exceed");
    }

    private static void assertViolation(String violation, String expected) {
        if (expected == null) {
            assertThat(violation).isNull();
        } else {
            assertThat(violation).contains(expected);
        }
    }
}

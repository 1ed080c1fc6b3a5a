export const CREATE = "m.room.create";
export const MEMBER = "m.room.member";
export const POWER_LEVELS = "m.room.power_levels";
export const JOIN_RULES = "m.room.join_rules";
export const THIRD_PARTY_INVITE = "m.room.third_party_invite";
export const REDACTION = "m.room.redaction";
export const ERASURE = "org.dunmore.weft.erasure";
export const SEAL = "org.dunmore.weft.seal";

import { foldText } from "./folding.js";
import { InputError } from "./input-error.js";

/** A satellite fix without assistance from a mobile network can take a minute. */
const POSITION_OPTIONS = { enableHighAccuracy: true, timeout: 90_000 };
/** About one meter. */
const DECIMAL_COUNT = 5;
/** The fraction is required, because "9,03" could otherwise be one number or two. */
const ANGLE = String.raw`([+-]?)(\d{1,3})[.,٫](\d{1,20})\s*°?`;
const COORDINATES = new RegExp(String.raw`^${ANGLE}\s*([ns]?)[\s,;،؛]+${ANGLE}\s*([ewo]?)$`);

/**
 * Returns the device's coordinates in the form that `parseCoordinates` reads.
 * @returns {Promise<{text: string, accuracyMeters: number}>}
 */
export function fetchPosition() {
  return new Promise((resolve, reject) =>
    navigator.geolocation.getCurrentPosition(
      ({ coords }) =>
        resolve({
          text: [coords.latitude, coords.longitude].map((angle) => angle.toFixed(DECIMAL_COUNT)).join(", "),
          accuracyMeters: Math.ceil(coords.accuracy),
        }),
      (error) => reject(new InputError(error.code === error.PERMISSION_DENIED ? "positionDenied" : "noPosition")),
      POSITION_OPTIONS,
    ),
  );
}

/**
 * Returns the latitude and the longitude, with all the digits that `text` has.
 * @param {string} text decimal degrees in the digits of any script, each with a sign or the letter of its hemisphere
 */
function parseCoordinates(text) {
  const match = COORDINATES.exec(foldText(text).replaceAll("−", "-").trim());
  if (!match) throw new InputError("invalidCoordinates");
  return [90, 180].map((maxDegrees, index) => {
    const [sign, degrees, fraction, hemisphere] = match.slice(1 + 4 * index);
    const magnitude = `${Number(degrees)}.${fraction}`;
    if (Number(magnitude) > maxDegrees || (sign && hemisphere)) throw new InputError("invalidCoordinates");
    return (sign === "-" || ["s", "w", "o"].includes(hemisphere) ? "-" : "") + magnitude;
  });
}

/**
 * @param {string} coordinatesText
 * @param {string} description may be empty
 * @param {number | undefined} accuracyMeters
 */
export function createLocationContent(coordinatesText, description, accuracyMeters) {
  const angles = parseCoordinates(coordinatesText);
  return {
    msgtype: "m.location",
    // A client that cannot load a map shows only the body.
    body: `${description.trim()}\n${angles.join(", ")}`.trim(),
    geo_uri: `geo:${angles.join(",")}${accuracyMeters ? `;u=${accuracyMeters}` : ""}`,
  };
}

// Reads coordinates as people type them: "-122.12", "122,12 O", "W 122° 7′ 12″".

const NUMBER = String.raw`(\d+(?:[.,]\d+)?|[.,]\d+)`;
const MINUTES_AND_SECONDS = String.raw`(?:[°º ]+${NUMBER}(?:['′’ ]+${NUMBER})?)?[°º'′’"″” ]*`;
const COORDINATE = new RegExp(`^([a-z]*) *([-−–+]?) *${NUMBER}${MINUTES_AND_SECONDS}([a-z]*)$`);
// Between the two halves of a pasted pair. A comma between digits is a separator only if the numbers have points.
const PAIR_SEPARATOR = /;|, |,(?=[-−–+]|\d+\.)/;
// Pairs without that separator. A lookbehind would keep the whole page from loading in Safari before 16.4.
const PAIRS = [
  /^(.*\d[^a-z]*(?:n|s|north|south|norte|sur))(?![a-z])[\s,]*(.+)$/i,
  /^(.*\d[^a-z]*)[\s,]([ewo].*)$/i,
  // Minutes can follow only whole degrees, and have no sign.
  /^(.*?[.,]\d+[°º]?)\s+(.+)$/,
  /^(.+?)\s+([-−–+].+)$/,
];

const LATITUDE = { degreesMax: 90, positive: ["n", "north", "norte"], negative: ["s", "south", "sur"] };
const LONGITUDE = { degreesMax: 180, positive: ["e", "east", "este"], negative: ["w", "west", "o", "oeste"] };

function parseCoordinate(text, { degreesMax, positive, negative }) {
  const match = COORDINATE.exec(text.trim().toLowerCase());
  if (!match) return null;
  const [sign, hemisphere] = [match[2], match[1] + match[6]];
  const parts = match.slice(3, 6).flatMap((part) => (part ? [Number(part.replace(",", "."))] : []));
  const degrees = parts.reduce((sum, part, index) => sum + part / 60 ** index, 0);
  const isNegative = sign ? sign !== "+" : negative.includes(hemisphere);
  const isValid =
    degrees <= degreesMax &&
    parts.slice(0, -1).every(Number.isInteger) &&
    parts.slice(1).every((part) => part < 60) &&
    ["", ...(isNegative ? negative : positive)].includes(hemisphere);
  if (!isValid) return null;
  return isNegative ? -degrees : degrees;
}

/** Return `latitude` and `longitude` in degrees, each null if invalid or ambiguous. The first text may hold both. */
export function parsePosition(latitudeText, longitudeText) {
  const parseTexts = (texts) => ({
    latitude: parseCoordinate(texts[0], LATITUDE),
    longitude: parseCoordinate(texts[1], LONGITUDE),
  });
  if (longitudeText.trim()) return parseTexts([latitudeText, longitudeText]);
  const halves = latitudeText.split(PAIR_SEPARATOR);
  const candidates = PAIRS.map((pattern) => pattern.exec(latitudeText.trim())?.slice(1)).filter(Boolean);
  const isValid = ({ latitude, longitude }) => latitude !== null && longitude !== null;
  return candidates.map(parseTexts).find(isValid) ?? parseTexts(halves.length === 2 ? halves : [latitudeText, ""]);
}

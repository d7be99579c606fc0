// The page must warn even where the browser blocks storage, so failures only cost the saved settings.

export function loadValue(key) {
  try {
    return JSON.parse(localStorage.getItem(key));
  } catch {
    return null;
  }
}

export function saveValue(key, value) {
  try {
    localStorage.setItem(key, JSON.stringify(value));
  } catch (error) {
    console.warn(`cannot save ${key}`, error);
  }
}

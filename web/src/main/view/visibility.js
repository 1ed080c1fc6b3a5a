import { useEffect, useRef, useState } from "./preact.js";

/** Returns a reference for an element, and whether that element is on the screen. */
export function useVisibility() {
  const reference = useRef(/** @type {any} */ (null));
  const [isVisible, setVisible] = useState(false);
  useEffect(() => {
    const observer = new IntersectionObserver((entries) => setVisible(entries[entries.length - 1].isIntersecting));
    if (reference.current) observer.observe(reference.current);
    return () => observer.disconnect();
  }, []);
  return { reference, isVisible };
}

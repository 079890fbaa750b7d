// Measuring time on a device that may sleep, or whose clock may be set.

/**
 * Gives the function that tells how many milliseconds have passed since now, and never too few. The
 * monotonic clock may stand still while the device is suspended, and the date may be set back, so
 * the one that has run further counts.
 */
export function stopwatch(): () => number {
  const [steady, wall] = [performance.now(), Date.now()];
  return () => Math.max(Math.round(performance.now() - steady), Date.now() - wall);
}

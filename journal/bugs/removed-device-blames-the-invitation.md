# F3162: a device that is removed soon after its claim says that the invitation has been used

**Cause.** The console kept the invitation's pass for its 15 minutes. It tried that after the device's own had failed, and showed the last refusal.

**Fix.** A claim that has succeeded drops that pass.

**Test.** "a device that loses its key soon after its claim says so", in `web/test/gateway.test.ts`.

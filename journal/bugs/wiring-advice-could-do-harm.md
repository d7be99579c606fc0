# The manual's wiring could short a supply, or sound a siren at each boot

**Found by:** the tester of outside devices (a model), by reading. No hardware was used, so no test shows either.

**The short.** The table wired the LSM6DS3's SDO/SA0 to ground. In `Hardware/LSM6DS3_Breakout.sch` of sparkfun/LSM6DS3_Breakout at df42bfe, that net has only the chip, the header and the middle pad of SJ1. That jumper's other pads are
ground and 3.3 V, with no resistor, and its type says that paste closes two of the three. The table now leaves the pin open, and the driver already tries both addresses. The other boards' schematics were not checked.

**The relay.** The manual offered `active_low=1` on GPIO 17. Raspberry Pi's documentation says that all pins are inputs with their default pulls at power-on, and that a `gpio=` line applies only seconds later. The default
`dt-blob` quoted in raspberrypi/firmware issue 487 pulls down, and kwindrem/RpiGpioSetup issue 20 reports that such relays close during the boot. The chip's own table of pulls was not available.
The manual now asks for a module that closes on a high input, and for a power cycle before the siren is connected.

**Rejected:** A pin with a default pull-up. `gpio-led-overlay.dts` makes the pin an output before the driver sets its level, so a short pulse cannot be ruled out without hardware.

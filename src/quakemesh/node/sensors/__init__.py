"""Sensor inputs. Each yields `SampleBlock` values in m/s²; `factory.open_sensor` selects one."""

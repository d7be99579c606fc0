# One fitted score instead of eleven rules of separation

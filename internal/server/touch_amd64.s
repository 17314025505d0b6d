#include "textflag.h"

// func touchAddress(address uintptr)
TEXT ·touchAddress(SB), NOSPLIT, $0-8
	MOVQ address+0(FP), AX
	LOCK
	ORB  $0, (AX)
	RET

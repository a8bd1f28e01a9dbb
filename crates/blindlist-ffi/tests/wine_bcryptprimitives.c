// bcryptprimitives.dll, from which Rust's standard library takes random bytes. Wine 8.0 lacks it.

#include <windows.h>
// It needs the types of windows.h.
#include <ntsecapi.h>

__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE data, SIZE_T size) { return RtlGenRandom(data, (ULONG)size); }
